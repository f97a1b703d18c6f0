#include "cluster/child_process.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <csignal>

#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

TEST(ChildProcessTest, ChildThatIsStoppedAtOnceHasClosedTheParentsFiles) {
  const TemporaryDirectory directory;
  for (int attempt = 0; attempt < 20; ++attempt) {
    Pipe pipe = create_pipe();
    ChildProcess child({"/bin/sleep", "100"}, directory.get_path() / "log");
    child.send_signal(SIGSTOP);
    pipe.write_end = FileDescriptor();
    pollfd request = {pipe.read_end.get(), POLLIN, 0};
    ASSERT_EQ(poll(&request, 1, 10'000), 1);
  }
}

}  // namespace
}  // namespace ridgeline
