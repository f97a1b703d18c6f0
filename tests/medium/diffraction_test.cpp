#include "medium/diffraction.hpp"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <vector>

namespace ridgeline {
namespace {

/// Checks the loss at each frequency in MHz.
void expect_losses(RadioPath path, const std::map<double, double>& expected_losses_db) {
  for (const auto& [frequency_mhz, expected_db] : expected_losses_db) {
    path.frequency_mhz = frequency_mhz;
    EXPECT_NEAR(compute_delta_bullington_loss_db(path), expected_db, 0.005) << frequency_mhz;
  }
}

// The next three tests use the validation examples of ITU-R Study Group 3 for P.452, as published
// in github.com/eeveetza/p452, matlab/validation_examples. The expected losses are the column Ld50.

TEST(DeltaBullington, MatchesTheItuExampleFlatLand5Km) {
  const std::array<float, 101> profile_m{};
  expect_losses({profile_m, 5000, 10, 10, 0, 9'617'759.615}, {{100, 19.997201},
                                                              {337.5, 10.324146},
                                                              {759.375, 3.960828},
                                                              {1139.0625, 0.591527},
                                                              {2000, 0}});
}

TEST(DeltaBullington, MatchesTheItuExampleFlatLand100Km) {
  const std::array<float, 101> profile_m{};
  expect_losses(
      {profile_m, 100'000, 10, 10, 0, 9'617'759.615},
      {{100, 65.521268}, {759.375, 77.034453}, {2000, 93.391749}, {8649.755859, 137.347333}});
}

TEST(DeltaBullington, MatchesTheItuExampleCebrerosWithoutClutter) {
  const std::vector<float> profile_m = {
      719.878, 719.722, 719.604, 718.77,  714.323, 707.456, 704.307, 703.265, 698.095, 693.474,
      689.629, 690.043, 687.225, 681.496, 674.691, 670.653, 671.011, 671.136, 678.267, 671.866,
      663.192, 668.949, 669.435, 672.994, 681.377, 688.46,  687.286, 685.627, 690.652, 698.944,
      707.692, 715.061, 715.072, 717.626, 722.738, 727.249, 732.854, 736.461, 738.787, 733.003,
      721.166, 712.007, 705.481, 706.119, 707.472, 708.312, 709.675, 708.193, 703.937, 704.529,
      700.425, 692.88,  690.154, 690.253, 696.28,  698.164, 699,     697.994, 700.057, 700.465,
      697.559, 693.175, 692.474, 692.992, 690.03,  686.917, 683.406, 668.907, 664.883, 664.568,
      664.759, 664.1,   663.734, 664.071, 663.973, 667.204, 666.121, 671.091, 678.341, 686.958,
      696.211, 701.791, 704.525, 710.477, 714.788, 718.988, 723.234, 724.375, 720.628, 717.377,
      716.418, 716.617, 712.191, 711.342, 710.936, 708.5,   706.186, 704.476, 697.853, 696.068,
      705.167, 707.574, 704.384, 707.134, 707.018, 702.002, 703.642, 702.091, 697.012, 693.851,
      703.843, 705.915, 705.328, 700.745, 702.991, 703.413, 710.71,  718.448, 730.04,  738.378,
      740.219, 743.697, 746.846, 745.762, 741.194, 740.478, 739.501, 738.827, 740.054, 742.117,
      743.393, 742.496, 740.869, 741.549, 741.999, 743.313, 747.321, 750.547, 753.192, 757.576,
      760.846, 765.507, 771.327, 777.317, 783.857, 793.437, 795.159, 800.922, 806.754, 810.352,
      807.071};
  const RadioPath path{profile_m, 4500, 21, 6, 0, 9'114'374.639};
  EXPECT_NEAR(make_smooth_path(path).first_height_m, 63.889256, 1e-3);
  EXPECT_NEAR(make_smooth_path(path).second_height_m, 67.807910, 1e-3);
  expect_losses(path, {{100, 7.45396173}, {250, 4.31311421}, {500, 0.59989005}, {750, 0}});
}

/// The expected values come from a separate transcription of the equations, in double precision.
TEST(DeltaBullington, ObstructionLowersTheSmoothSurface) {
  const std::vector<float> profile_m = {100, 104, 112, 106, 101, 99, 103, 102, 98};
  const RadioPath path{profile_m, 8000, 2, 5};
  EXPECT_NEAR(make_smooth_path(path).first_height_m, 2.8125, 1e-3);
  EXPECT_NEAR(make_smooth_path(path).second_height_m, 5.4375, 1e-3);
  expect_losses(path, {{150, 42.0328}, {915, 32.8796}});
}

}  // namespace
}  // namespace ridgeline
