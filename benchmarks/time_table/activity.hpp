#pragma once

namespace ridgeline::time_table {

/// Seconds, summed over all radios. The simulator computes in zero time, and a sync runs beside the
/// transceiver.
struct Activity {
  double elapsed_s = 0;
  double sending_s = 0;
  /// The airtime of the frames that reached a node.
  double receiving_s = 0;
  double syncing_s = 0;

  void add_activity(const Activity& other, double factor = 1) {
    elapsed_s += factor * other.elapsed_s;
    sending_s += factor * other.sending_s;
    receiving_s += factor * other.receiving_s;
    syncing_s += factor * other.syncing_s;
  }
};

}  // namespace ridgeline::time_table
