#include "cluster/record_replicator.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "link/datagram.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr std::uint64_t max_response_bytes = 8U << 20U;
constexpr std::chrono::milliseconds copy_period{500};
constexpr std::chrono::milliseconds exchange_check_period{50};

/// Returns an empty object if the peer gives no listing.
nlohmann::json request_listing(httplib::Client& client) {
  const httplib::Result response = client.Get("/records");
  const bool has_listing = response && response->status == 200;
  const auto listing = nlohmann::json::parse(has_listing ? response->body : "", nullptr, false);
  return listing.is_object() ? listing : nlohmann::json::object();
}

}  // namespace

RecordReplicator::RecordReplicator(const Deployment& deployment, std::filesystem::path directory,
                                   std::string own_file_name, const DurableFile& own_file)
    : deployment_(deployment),
      directory_(std::move(directory)),
      own_file_name_(std::move(own_file_name)),
      own_file_(own_file),
      token_(
          fmt::format("Bearer {:02x}",
                      fmt::join(derive_key(deployment.key, deployment.get_label("records")), ""))),
      peers_(deployment.get_host_count()),
      server_(std::make_unique<httplib::Server>()) {
  serve_files();
  copy_task_ = std::async(std::launch::async, [this] { copy_until_stopped(); });
}

RecordReplicator::~RecordReplicator() {
  is_stopping_ = true;
  // `stop` has no effect before the server thread has begun to listen.
  while (!server_->is_running()) {
    std::this_thread::yield();
  }
  server_->stop();
  server_thread_.join();
}

std::uint64_t RecordReplicator::get_served_size(const std::string& name) const {
  if (name == own_file_name_) {
    return own_file_.get_durable_size();
  }
  return std::filesystem::exists(directory_ / name) ? std::filesystem::file_size(directory_ / name)
                                                    : 0;
}

void RecordReplicator::serve_files() {
  server_->set_pre_routing_handler([this](const auto& request, auto& response) {
    if (request.get_header_value("Authorization") == token_) {
      return httplib::Server::HandlerResponse::Unhandled;
    }
    response.status = 401;
    return httplib::Server::HandlerResponse::Handled;
  });
  server_->Get("/records", [this](const httplib::Request&, httplib::Response& response) {
    // Read before the sizes, so that they include all that `stage` states.
    const Stage stage = stage_;
    nlohmann::json listing = {{"run_id", run_id_.load()},
                              {"is_running", has_joined_ && stage == Stage::running},
                              {"stage", stage}};
    for (const Peer& peer : get_peers()) {
      listing["copied_stages"].push_back(peer.copied_stage);
    }
    for (const std::filesystem::path& path : list_record_files(directory_)) {
      listing["sizes"][path.filename().string()] = get_served_size(path.filename());
    }
    response.set_content(listing.dump(), "application/json");
  });
  server_->Get(
      R"(/records/([\w-]+\.records)/(\d{1,18}))", [this](const auto& request, auto& response) {
        const std::string name = request.matches[1];
        const std::uint64_t size = get_served_size(name);
        const std::uint64_t offset = std::min<std::uint64_t>(std::stoull(request.matches[2]), size);
        std::string bytes(std::min(size - offset, max_response_bytes), '\0');
        std::ifstream file(directory_ / name, std::ios::binary);
        file.seekg(static_cast<std::streamoff>(offset))
            .read(bytes.data(), static_cast<std::streamsize>(bytes.size()));
        response.set_content(bytes.data(), static_cast<std::size_t>(file.gcount()),
                             "application/octet-stream");
      });
  const NetworkAddress& address = deployment_.hosts.at(deployment_.host_index);
  if (!server_->bind_to_port(address.host, address.port)) {
    throw InputError(fmt::format("cannot listen on TCP {}, this host's entry in --hosts",
                                 format_network_address(address)));
  }
  server_thread_ = std::thread([this] { server_->listen_after_bind(); });
}

bool RecordReplicator::copy_file(httplib::Client& client, const std::string& name,
                                 std::uint64_t size) {
  while (get_served_size(name) < size && !is_stopping_) {
    const auto response = client.Get(fmt::format("/records/{}/{}", name, get_served_size(name)));
    if (!response || response->status != 200 || response->body.empty()) {
      return false;
    }
    DurableFile copy(directory_ / name);
    copy.append_bytes(std::vector<std::uint8_t>(response->body.begin(), response->body.end()));
    copy.sync_to_disk();
  }
  return !is_stopping_;
}

httplib::Client RecordReplicator::create_client(HostIndex peer_index) const {
  const NetworkAddress& address = deployment_.hosts.at(peer_index);
  httplib::Client client(address.host, address.port);
  client.set_connection_timeout(std::chrono::seconds(1));
  client.set_read_timeout(std::chrono::seconds(2));
  client.set_default_headers({{"Authorization", token_}});
  return client;
}

bool RecordReplicator::restore_own_files() {
  bool has_files = false;
  for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
    httplib::Client client = create_client(index);
    const nlohmann::json listing = request_listing(client);
    if (!listing.value("is_running", false)) {
      continue;
    }
    for (const auto& [name, size] : listing.at("sizes").items()) {
      if (parse_record_file_name(name) == deployment_.host_index && name != own_file_name_) {
        has_files = has_files || get_served_size(name) < size;
        if (!copy_file(client, name, size)) {
          throw std::runtime_error(
              fmt::format("cannot fetch {} from host {}; start this command again", name, index));
        }
      }
    }
  }
  return has_files;
}

void RecordReplicator::set_run(std::int64_t incident_start_unix_s, bool has_joined) {
  run_id_ = incident_start_unix_s;
  has_joined_ = has_joined;
}

std::vector<RecordReplicator::Peer> RecordReplicator::get_peers() const {
  const std::scoped_lock lock(peer_mutex_);
  return peers_;
}

void RecordReplicator::copy_from_peer(HostIndex peer_index) {
  httplib::Client client = create_client(peer_index);
  const nlohmann::json listing = request_listing(client);
  Peer peer = get_peers()[peer_index];
  peer.is_answering = run_id_ != 0 && listing.value("run_id", std::int64_t{0}) == run_id_;
  if (peer.is_answering) {
    bool is_copied = true;
    for (const auto& [name, size] : listing.at("sizes").items()) {
      if (parse_record_file_name(name) && name != own_file_name_) {
        is_copied = copy_file(client, name, size) && is_copied;
      }
    }
    peer.stage = listing.at("stage");
    peer.acknowledged_stage = listing.at("copied_stages").at(deployment_.host_index);
    if (is_copied) {
      peer.copied_stage = peer.stage;
      peer.answer_time = Clock::now();
    }
  }
  const std::scoped_lock lock(peer_mutex_);
  peers_[peer_index] = peer;
}

void RecordReplicator::copy_until_stopped() {
  std::string last_error;
  while (!is_stopping_) {
    std::this_thread::sleep_for(copy_period);
    for (HostIndex index = 0; index < deployment_.get_host_count() && !is_stopping_; ++index) {
      try {
        if (index != deployment_.host_index) {
          copy_from_peer(index);
        }
      } catch (const std::exception& error) {
        if (std::exchange(last_error, error.what()) != error.what()) {
          spdlog::error("copying the records of host {} failed, and is retried: {}", index,
                        error.what());
        }
      }
    }
  }
}

void RecordReplicator::exchange_stage(Stage stage,
                                      const std::function<bool(const Peer&)>& is_overdue) {
  stage_ = stage;
  for (HostIndex index = 0; index < deployment_.get_host_count(); ++index) {
    if (index == deployment_.host_index) {
      continue;
    }
    Peer peer = get_peers()[index];
    for (; !peer.has_exchanged(stage) && !is_overdue(peer); peer = get_peers()[index]) {
      std::this_thread::sleep_for(exchange_check_period);
    }
    if (peer.copied_stage < stage) {
      spdlog::warn("host {} did not deliver its {} within --merge-timeout-s", index,
                   stage == Stage::has_records ? "last records" : "accuracy results");
    }
  }
}

void RecordReplicator::exchange_records(std::chrono::seconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  exchange_stage(Stage::has_records, [&](const Peer&) { return Clock::now() >= deadline; });
}

void RecordReplicator::exchange_results(std::chrono::seconds timeout) {
  exchange_stage(Stage::has_results, [&](const Peer& peer) {
    return peer.stage == Stage::running || Clock::now() >= peer.answer_time + timeout;
  });
}

}  // namespace ridgeline
