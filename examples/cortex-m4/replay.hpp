#pragma once

namespace example {

/// Repeats the calls of a trace from benchmarks/record_relay on a node with a `LogStore`, and
/// prints their instructions and the RAM. Returns true if the node sends the recorded frames for at
/// least a minute, and with up to 400 radios also keeps the limits on RAM and load.
bool replay_trace(const char* trace_path);

}  // namespace example
