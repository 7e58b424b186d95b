// Keeps TBB's worker threads until the process ends. TBB would otherwise detach them as they exit,
// and glibc's pthread_detach() can then read a stack that is already unmapped.

#include <tbb/global_control.h>

namespace curlew {
namespace {

/// A union does not destroy its member.
union SchedulerHolder {
  SchedulerHolder() : handle(tbb::attach{}) {}
  SchedulerHolder(const SchedulerHolder&) = delete;
  SchedulerHolder& operator=(const SchedulerHolder&) = delete;
  ~SchedulerHolder() {}  // NOLINT(modernize-use-equals-default): the default is deleted.

  tbb::task_scheduler_handle handle;
};

const SchedulerHolder scheduler_holder;

}  // namespace
}  // namespace curlew
