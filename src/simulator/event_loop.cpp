#include "simulator/event_loop.hpp"

#include <tbb/info.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace ridgeline {
namespace {

/// With fewer radios per thread, synchronization costs more than another thread gains.
constexpr std::uint32_t min_default_radios_per_thread = 40;
/// Several shards per thread let an idle thread take work from a slower one.
constexpr std::uint32_t shards_per_thread = 3;
/// An idle thread polls its own shards this often before it tries the others.
constexpr int steal_poll_count = 256;
/// After this many polls it also lets other threads have its core.
constexpr int yield_poll_count = 16 * steal_poll_count;

WorkerPool create_workers(std::uint32_t thread_count, std::uint32_t radio_count) {
  if (thread_count == 0) {
    thread_count = std::min(static_cast<std::uint32_t>(tbb::info::default_concurrency()),
                            radio_count / min_default_radios_per_thread);
  }
  thread_count = std::clamp(thread_count, 1U, radio_count);
  return {thread_count,
          thread_count == 1 ? 1 : std::min(shards_per_thread, radio_count / thread_count)};
}

bool starts_later(const QueuedFrame& first, const QueuedFrame& second) {
  return std::pair(first.frame.start_us, first.frame.get_source_key()) >
         std::pair(second.frame.start_us, second.frame.get_source_key());
}

}  // namespace

EventLoop::EventLoop(const Scenario& scenario, const NodeFactory& create_node,
                     const SimulationOptions& options, Scorer& scorer, const LinkModel& links,
                     FrameHandler handle_frame)
    : links_(&links),
      handle_frame_(std::move(handle_frame)),
      lookahead_us_(get_lookahead_us(scenario.radio)),
      workers_(create_workers(options.thread_count, scenario.get_radio_count())),
      caches_(std::size_t{scenario.get_radio_count()}),
      shards_(workers_.get_task_count()),
      controls_(shards_.size()) {
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    std::vector<RadioId> radios;
    for (std::size_t radio = index; radio < scenario.get_radio_count(); radio += shards_.size()) {
      radios.push_back(static_cast<RadioId>(radio));
    }
    shards_[index] = std::make_unique<Shard>(RadioEnvironment{scenario,
                                                              create_node,
                                                              options.transmit_lead_us,
                                                              options.node_observer,
                                                              scorer,
                                                              caches_,
                                                              Channel(scenario, radios),
                                                              {},
                                                              {},
                                                              {},
                                                              {},
                                                              {}});
  }
}

void EventLoop::run_until(TrueTimeUs time_us, BackgroundJob& job) {
  stop_us_ = time_us;
  window_.is_stopped = false;
  window_.frame_count = 0;
  started_frames_.clear();
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    controls_[index].frame_count = 0;
    queue_submitted_frames(*shards_[index]);
  }
  open_window();
  workers_.run_tasks([&](std::size_t index) {
    try {
      run_thread(index % workers_.get_thread_count(), job);
    } catch (...) {
      window_.is_stopped = true;
      throw;
    }
  });
}

void EventLoop::refresh_radios() {
  for (const auto& shard : shards_) {
    shard->update_lookahead();
    queue_submitted_frames(*shard);
  }
  std::erase_if(queued_frames_, [this](const QueuedFrame& queued) {
    return !get_radio(queued.frame.sender).is_active();
  });
  std::make_heap(queued_frames_.begin(), queued_frames_.end(), starts_later);
}

TaskRunner EventLoop::get_task_runner() {
  return [this](const PartTask& task) {
    workers_.run_tasks([&](std::size_t index) { task(index, shards_.size()); });
  };
}

void EventLoop::add_drop_counts_to(Tally& tally) const {
  for (const auto& shard : shards_) {
    add_drop_counts(tally, shard->get_drop_counts());
  }
}

void EventLoop::run_thread(std::size_t thread_index, BackgroundJob& job) {
  for (int idle_count = 0; !window_.is_stopped;) {
    if (run_any_shard(thread_index, workers_.get_thread_count())) {
      idle_count = 0;
    } else if (++idle_count % steal_poll_count == 0) {
      if (run_any_shard(thread_index, 1) || job.try_run_part()) {
        idle_count = steal_poll_count - 1;
      } else if (idle_count >= yield_poll_count) {
        idle_count = yield_poll_count - steal_poll_count;
        std::this_thread::yield();
      }
    }
  }
}

bool EventLoop::run_any_shard(std::size_t first, std::size_t stride) {
  const TrueTimeUs end_us = window_.end_us;
  for (const bool requires_due : {true, false}) {
    for (std::size_t sum = first; sum < first + shards_.size(); sum += stride) {
      const std::size_t index = sum < shards_.size() ? sum : sum - shards_.size();
      const ShardControl& control = controls_[index];
      if ((requires_due ? control.is_due.load() : control.idle_end_us < end_us) &&
          try_run_shard(index)) {
        return true;
      }
    }
  }
  return false;
}

bool EventLoop::try_run_shard(std::size_t index) {
  ShardControl& control = controls_[index];
  if (control.is_locked || control.is_locked.exchange(true)) {
    return false;
  }
  Shard& shard = *shards_[index];
  // `open_window` writes these three values in the opposite order.
  const bool is_due = control.is_due;
  const TrueTimeUs end_us = window_.end_us;
  for (const std::size_t count = window_.frame_count; control.frame_count < count;) {
    shard.add_frame(started_frames_[control.frame_count++], *links_);
  }
  if (is_due) {
    shard.run_window(end_us, end_us == stop_us_);
    control.is_due.store(false, std::memory_order_release);
  }
  if (is_due ? end_us == stop_us_ : !shard.run_deferred_events(end_us)) {
    control.idle_end_us.store(end_us, std::memory_order_release);
  }
  control.is_locked.store(false, std::memory_order_release);
  if (is_due && --due_count_ == 0) {
    if (end_us == stop_us_) {
      window_.is_stopped = true;
    } else {
      open_window();
    }
  }
  return true;
}

void EventLoop::open_window() {
  for (const std::size_t index : due_indices_) {
    queue_submitted_frames(*shards_[index]);
  }
  const TrueTimeUs end_us = std::min(find_next_event() + lookahead_us_, stop_us_);
  while (has_frame_before(end_us)) {
    start_next_frame();
  }
  bool has_frame_end = false;
  for (; !frame_ends_us_.empty() && frame_ends_us_.top() < end_us; frame_ends_us_.pop()) {
    has_frame_end = true;
  }
  due_indices_.clear();
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const Shard::Lookahead lookahead = shards_[index]->get_lookahead();
    if (end_us == stop_us_ || lookahead.next_event_us < end_us ||
        (lookahead.reacts_to_frames && has_frame_end)) {
      due_indices_.push_back(index);
    }
  }
  const std::span<const std::size_t> due_indices = due_indices_;
  due_count_.store(due_indices.size(), std::memory_order_release);
  window_.frame_count.store(started_frames_.size(), std::memory_order_release);
  window_.end_us.store(end_us, std::memory_order_release);
  // After the last store, another thread may already open the next window.
  for (const std::size_t index : due_indices) {
    controls_[index].is_due.store(true, std::memory_order_release);
  }
}

TrueTimeUs EventLoop::find_next_event() {
  TrueTimeUs event_us = stop_us_;
  bool reacts_to_frames = false;
  for (const auto& shard : shards_) {
    event_us = std::min(event_us, shard->get_lookahead().next_event_us);
    reacts_to_frames |= shard->get_lookahead().reacts_to_frames;
  }
  for (; reacts_to_frames; start_next_frame()) {
    event_us = frame_ends_us_.empty() ? event_us : std::min(event_us, frame_ends_us_.top());
    if (!has_frame_before(event_us)) {
      break;
    }
  }
  return event_us;
}

void EventLoop::queue_frame(QueuedFrame queued) {
  queued_frames_.push_back(std::move(queued));
  std::push_heap(queued_frames_.begin(), queued_frames_.end(), starts_later);
}

void EventLoop::queue_submitted_frames(Shard& shard) {
  for (QueuedFrame& queued : shard.get_submitted_frames()) {
    queue_frame(std::move(queued));
  }
  shard.get_submitted_frames().clear();
}

bool EventLoop::has_frame_before(TrueTimeUs time_us) const {
  return !queued_frames_.empty() && queued_frames_.front().frame.start_us < time_us;
}

void EventLoop::start_next_frame() {
  std::pop_heap(queued_frames_.begin(), queued_frames_.end(), starts_later);
  QueuedFrame& queued = queued_frames_.back();
  if (queued.frame.kind == FrameKind::own) {
    handle_frame_(queued);
  }
  frame_ends_us_.push(queued.frame.end_us);
  started_frames_.push_back(std::move(queued.frame));
  queued_frames_.pop_back();
}

}  // namespace ridgeline
