#include "daemon/detached_task.hpp"

#include <gtest/gtest.h>
#include <pthread.h>

#include <system_error>

namespace ridgeline {
namespace {

/// Makes the creation of threads fail, through a default stack that exceeds the address space.
class DetachedTaskTest : public testing::Test {
 public:
  void SetUp() override {
    ASSERT_EQ(pthread_getattr_default_np(&original_attributes_), 0);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, std::size_t{1} << 60U);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
    pthread_attr_destroy(&attributes);
  }
  void TearDown() override {
    pthread_setattr_default_np(&original_attributes_);
    pthread_attr_destroy(&original_attributes_);
  }

 private:
  pthread_attr_t original_attributes_{};
};

TEST_F(DetachedTaskTest, RunsAlthoughNoThreadCanBeCreated) {
  ASSERT_THROW(std::thread([] {}).join(), std::system_error);
  EXPECT_EQ(start_detached_task([] { return 7; }).get(), 7);
}

}  // namespace
}  // namespace ridgeline
