#pragma once

#include <atomic>
#include <csignal>

namespace ridgeline {

/// While it exists, SIGINT and SIGTERM only set a flag.
class InterruptGuard {
 public:
  InterruptGuard() {
    struct sigaction action {};
    action.sa_handler = [](int) { has_interrupt = true; };
    action.sa_flags = SA_RESTART;
    sigaction(SIGINT, &action, &previous_interrupt_action_);
    sigaction(SIGTERM, &action, &previous_termination_action_);
  }
  InterruptGuard(const InterruptGuard&) = delete;
  InterruptGuard& operator=(const InterruptGuard&) = delete;
  ~InterruptGuard() {
    sigaction(SIGINT, &previous_interrupt_action_, nullptr);
    sigaction(SIGTERM, &previous_termination_action_, nullptr);
  }

  static inline std::atomic<bool> has_interrupt = false;

 private:
  struct sigaction previous_interrupt_action_ {};
  struct sigaction previous_termination_action_ {};
};

}  // namespace ridgeline
