#include "sweep/sweep.hpp"

#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

TEST(Sweep, GivesNoResultOfAnInputThatChangedAfterTheValidation) {
  TemporaryDirectory directory;
  const std::string text = "duration_s = 2\n[generator]\nradio_count = 2\n";
  const auto path = directory.write_file("s.toml", text);
  last_write_time(path, last_write_time(path) - std::chrono::seconds(1));
  const Sweep sweep({path, {}, {}, {"ridgeline"}, 1});
  directory.write_file("s.toml", text + "[channel]\nloss = 0.9\n");
  EXPECT_THAT([&] { sweep.run_simulations([](const SweepResult&) { ADD_FAILURE(); }); },
              throws_input_error("s.toml changed during the sweep"));
}

}  // namespace
}  // namespace ridgeline
