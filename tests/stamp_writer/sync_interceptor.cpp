#include "stamp_writer/sync_interceptor.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <shared_mutex>

namespace curlew {
namespace {

std::shared_mutex sync_handler_mutex;
const std::function<int(int)>* sync_handler = nullptr;

}  // namespace

SyncInterceptor::SyncInterceptor(std::function<int(int)> handler) : handler_(std::move(handler)) {
  const std::scoped_lock lock(sync_handler_mutex);
  sync_handler = &handler_;
}

SyncInterceptor::~SyncInterceptor() {
  const std::scoped_lock lock(sync_handler_mutex);
  sync_handler = nullptr;
}

}  // namespace curlew

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  const std::shared_lock lock(curlew::sync_handler_mutex);
  if (curlew::sync_handler == nullptr) {
    return static_cast<int>(::syscall(SYS_fsync, descriptor));
  }
  errno = (*curlew::sync_handler)(descriptor);
  return errno == 0 ? 0 : -1;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) { return fsync(descriptor); }
