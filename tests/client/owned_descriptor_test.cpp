#include "client/owned_descriptor.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <thread>
#include <vector>

namespace curlew {
namespace {

TEST(OwnedDescriptorTest, ConcurrentOpensNeverGetTheNumberOfAClosedStandardStream) {
  const int saved_input = ::dup(STDIN_FILENO);
  ::close(STDIN_FILENO);
  std::atomic<int> standard_number_count = 0;
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 20'000; ++index) {
        const int descriptor = open_temporary_descriptor("/", O_RDONLY);
        standard_number_count += descriptor == STDIN_FILENO ? 1 : 0;
        ::close(descriptor);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(standard_number_count, 0);
  ::close(open_temporary_descriptor("/", O_RDONLY));
  EXPECT_LT(::fcntl(STDIN_FILENO, F_GETFD), 0);
  ::dup2(saved_input, STDIN_FILENO);
  ::close(saved_input);
}

}  // namespace
}  // namespace curlew
