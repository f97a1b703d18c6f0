#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ip/udp.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <string>
#include <string_view>
#include <thread>

#include "daemon/cot_drain_policy.hpp"
#include "daemon/cot_events.hpp"
#include "daemon/cot_probe.hpp"
#include "daemon/cot_stream.hpp"
#include "daemon/network_address.hpp"
#include "daemon/radio_service.hpp"

namespace ridgeline {

struct CotDestination {
  bool is_tcp = false;
  NetworkAddress address;
};

struct CotOptions {
  CotDestination destination;
  std::chrono::milliseconds period;
};

/// Parses `udp://HOST:PORT` or `tcp://HOST:PORT`. Throws `InputError`.
CotDestination parse_cot_url(std::string_view url);

/// Sends a radio's view as Cursor on Target once per period, on its own thread.
class CotSender {
 public:
  /// `radio` must outlive the sender.
  CotSender(const CotOptions& options, const IncidentInfo& incident, const IncidentKey& key,
            const std::filesystem::path& state_directory, RadioService& radio);
  /// Takes 3 s to send one more view if an emergency flag has changed since the last.
  ~CotSender();

 private:
  struct LookupResult {
    asio::ip::tcp::resolver::results_type entries;
    asio::error_code error;
  };

  /// Replaces the scheduled call of `handle_period`.
  void schedule_period(std::chrono::milliseconds delay);
  void handle_period();
  /// Updates `addresses_` in the background. A failure keeps the previous ones.
  void resolve_destination();
  void wait_for_addresses();
  void open_socket();
  void open_stream(const std::vector<asio::ip::tcp::endpoint>& addresses);
  void send_datagrams();
  void send_burst(std::size_t event_index);
  void send_to_stream();
  void write_view(const ViewSnapshot& view);
  void collect_probe_result(CotDrainPolicy::TimePoint now);
  void handle_connection();
  void handle_drain();
  /// Opens a socket after a failure, when another server may have taken the address.
  void reopen_socket();
  void report_result(const asio::error_code& error);

  const CotDestination destination_;
  const std::chrono::milliseconds period_;
  RadioService& radio_;
  CotHistoryStore history_store_;
  CotEncoder encoder_;
  asio::io_context io_context_{1};
  asio::steady_timer period_timer_{io_context_};
  asio::steady_timer pacing_timer_{io_context_};
  asio::ip::udp::socket datagram_socket_{io_context_};
  asio::steady_timer lookup_timer_{io_context_};
  /// Valid while a name lookup is in progress.
  std::future<LookupResult> lookup_;
  std::vector<asio::ip::tcp::endpoint> addresses_;
  /// Each attempt starts with the next of `addresses_`.
  std::size_t attempt_count_ = 0;
  std::shared_ptr<CotStream> stream_;
  /// One that the server closes late or never has no successor until the stream fails: it may be in
  /// an accept queue, or have stalled FreeTAKServer.
  std::optional<CotProbe> probe_;
  CotDrainPolicy drain_policy_;
  /// True from the start of a probe until its refusal or the next prompt drain.
  bool is_stream_probed_ = false;
  bool is_stream_after_drain_ = false;
  /// A stream that replaces a drained one continues its periods.
  std::chrono::steady_clock::time_point earliest_view_time_;
  int busy_period_count_ = 0;
  /// True if the last stream took over a period to drain. The next one then carries only one view.
  bool is_server_slow_ = false;
  /// The emergency flags of the last view that was written to a socket.
  std::vector<bool> written_flags_;
  /// True if a stream has carried a change of a flag that no pong has confirmed.
  bool has_unconfirmed_flags_ = false;
  /// Stalled streams that were replaced for that change. Each one lengthens the next timeout.
  int replacement_count_ = 0;
  std::vector<std::string> datagrams_;
  bool has_failed_ = false;
  std::thread thread_;
};

}  // namespace ridgeline
