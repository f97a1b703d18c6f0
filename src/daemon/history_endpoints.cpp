#include "daemon/history_endpoints.hpp"

#include <fmt/format.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "daemon/history_formats.hpp"
#include "daemon/http_codec.hpp"
#include "daemon/query.hpp"
#include "daemon/streaming_task.hpp"
#include "daemon/zone_formats.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

using history::FileReader;
using history::TextSink;
using OutputState = BoundedHttpServer::OutputState;
using BodyWriter = std::function<void(FileReader&, const TextSink&)>;

constexpr std::string_view path_prefix = "/api/history/";
constexpr const char* json_type = "application/json";
constexpr std::int64_t max_id = std::numeric_limits<std::int64_t>::max();

// The functions that read a `Query` throw `InputError`.

void check_names(const Query& query, std::initializer_list<std::string_view> names) {
  check_parameter_names(query, names);
}

std::optional<std::int64_t> find_time(const Query& query, const char* name) {
  const std::optional<std::string> text = find_parameter(query, name);
  // The parser's stack grows with the length of the text.
  return text ? std::optional(parse_unix_time_s(text->substr(0, 64))) : std::nullopt;
}

std::optional<std::int64_t> find_integer(const Query& query, const char* name,
                                         std::int64_t max_value) {
  const std::optional<std::string> text = find_parameter(query, name);
  std::int64_t value = 0;
  if (text && (!parse_integer(*text, 10, value) || value < 0 || value > max_value)) {
    throw InputError(
        fmt::format("{}={} is not an integer from 0 to {}", name, quote_text(*text), max_value));
  }
  return text ? std::optional(value) : std::nullopt;
}

BodyWriter bind_selection(decltype(history::ExportFormat::write_export) write_body,
                          const Query& query) {
  check_names(query, {"from", "to", "radio", "name", "crew"});
  history::Selection selection;
  history::TimeRange& range = selection.range;
  range = {find_time(query, "from").value_or(range.from_unix_s),
           find_time(query, "to").value_or(range.to_unix_s)};
  if (const auto radio_id = find_integer(query, "radio", max_radio_count - 1)) {
    selection.people.radio = static_cast<RadioId>(*radio_id);
  }
  selection.people.name = find_parameter(query, "name");
  selection.people.crew = find_parameter(query, "crew");
  return [write_body, selection](FileReader& reader, const TextSink& write) {
    history::check_selection(reader, selection);
    write_body(reader, selection, write);
  };
}

/// Returns null for an unknown `resource`.
BodyWriter find_document(const std::string& resource, const Query& query) {
  if (resource == "index") {
    return [](FileReader& reader, const TextSink& write) { write(format_history_index(reader)); };
  }
  if (resource == "view") {
    check_names(query, {"time", "period"});
    const std::optional<std::int64_t> time_unix_s = find_time(query, "time");
    if (!time_unix_s) {
      throw InputError("the parameter time is missing");
    }
    return [time_s = *time_unix_s, period_id = find_integer(query, "period", max_id).value_or(0)](
               FileReader& reader, const TextSink& write) {
      write(format_history_view(reader, time_s, period_id));
    };
  }
  if (resource == "events") {
    check_names(query, {"before"});
    return [before_id = find_integer(query, "before", max_id).value_or(max_id)](
               FileReader& reader, const TextSink& write) {
      write(format_history_events(reader, before_id));
    };
  }
  if (resource == "trails") {
    return bind_selection(&write_history_trails, query);
  }
  return nullptr;
}

void set_json(httplib::Response& response, int status, const nlohmann::ordered_json& body) {
  response.status = status;
  response.set_content(dump_json(body), json_type);
}

/// Sends the head only with the first output, so that an early error can replace it. After a later
/// one, the body lacks its last chunk.
HistoryEndpoints::OutputPoller make_poller(std::shared_ptr<StreamingTask> task, bool is_chunked,
                                           HistoryEndpoints::ErrorFormatter format_error) {
  return [task = std::move(task), is_chunked,
          format_error = std::move(format_error)](std::string& bytes) {
    const std::optional<StreamingTask::Output> output = task->poll_output();
    if (!output) {
      return OutputState::pending;
    }
    if (output->error) {
      bytes = bytes.empty() ? "" : format_error(*output->error);
      return OutputState::complete;
    }
    bytes += is_chunked && !output->bytes.empty()
                 ? fmt::format("{:x}\r\n{}\r\n", output->bytes.size(), output->bytes)
                 : output->bytes;
    bytes += is_chunked && output->is_last ? "0\r\n\r\n" : "";
    return output->is_last ? OutputState::complete : OutputState::partial;
  };
}

std::unique_ptr<FileReader> open_reader(const std::filesystem::path& path) {
  try {
    return std::make_unique<FileReader>(path);
  } catch (const InputError& error) {
    // The file is the server's, so this is no fault of the request.
    throw std::runtime_error(error.what());
  }
}

}  // namespace

bool HistoryEndpoints::is_endpoint(const std::string& path) {
  return path.starts_with(path_prefix);
}

HistoryEndpoints::OutputPoller HistoryEndpoints::serve_request(const httplib::Request& request,
                                                               httplib::Response& response,
                                                               ErrorFormatter format_error) const
    try {
  const std::string resource = request.path.substr(path_prefix.size());
  if (resource == "status") {
    const history::RecorderStatus status = monitor_.get_status();
    set_json(response, 200,
             {{"version", 1}, {"problem", status.problem}, {"notice", status.notice}});
    return nullptr;
  }
  const auto* format =
      std::ranges::find(history::export_formats, resource, &history::ExportFormat::resource_name);
  const bool is_export = format != history::export_formats.end();
  BodyWriter write_body;
  if (is_export) {
    write_body = bind_selection(format->write_export, request.params);
  } else {
    write_body = find_document(resource, request.params);
  }
  if (!write_body) {
    set_json(response, 404, {{"error", "no resource at " + request.path}});
    return nullptr;
  }
  const std::shared_ptr<int>& token = is_export ? export_token_ : query_token_;
  // The count includes the member.
  if (const long max_count = is_export ? max_export_count : max_query_count;
      token.use_count() > max_count) {
    set_json(response, 503,
             {{"error", fmt::format("{} {} of the history are in progress; retry later", max_count,
                                    is_export ? "exports" : "queries")}});
    return nullptr;
  }
  OutputPoller poll_output;
  if (request.method == "GET") {
    const auto produce = [token, write_body, path = monitor_.get_path()](const TextSink& write) {
      write_body(*open_reader(path), write);
    };
    poll_output = make_poller(std::make_shared<StreamingTask>(produce), is_chunked_request(request),
                              std::move(format_error));
  }
  set_stream_head(request, response, is_export ? std::string(format->content_type) : json_type);
  return poll_output;
} catch (const InputError& error) {
  set_json(response, 400, {{"error", error.what()}});
  return nullptr;
}

}  // namespace ridgeline
