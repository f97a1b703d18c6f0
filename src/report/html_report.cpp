#include "report/html_report.hpp"

#include <fmt/format.h>
#include <mbedtls/base64.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <regex>
#include <string_view>

#include "scoring/verdict.hpp"
#include "web_assets/terrain_json.hpp"
#include "web_assets/web_assets.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view resource_placeholder = "<!-- embedded resources -->";

std::string encode_base64(std::string_view bytes) {
  std::string text(4 * ((bytes.size() + 2) / 3) + 1, '\0');
  std::size_t size = 0;
  mbedtls_base64_encode(reinterpret_cast<unsigned char*>(text.data()), text.size(), &size,
                        reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  text.resize(size);
  return text;
}

std::string format_data_url(std::string_view content_type, std::string_view content) {
  return fmt::format("data:{};base64,{}", content_type, encode_base64(content));
}

std::string format_asset_url(std::string_view path) {
  const WebAsset asset = find_web_asset(path).value();
  return format_data_url(asset.content_type, asset.content);
}

/// Returns a `<script>` element that holds `document`. No text in it can end the element.
std::string format_json_script(std::string_view attributes, const Json& document) {
  std::string text;
  for (const char character : document.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    text += character == '<' ? std::string_view("\\u003c") : std::string_view(&character, 1);
  }
  return fmt::format("<script {}>{}</script>\n", attributes, text);
}

/// A module in a data URL cannot resolve a relative import, so each becomes a bare specifier such
/// as `common/dom.js`.
Json build_import_map() {
  const std::regex sibling_import(R"(from "\./)");
  const std::regex parent_import(R"(from "\.\./)");
  Json imports;
  for (const WebAsset& asset : get_web_assets()) {
    const std::filesystem::path specifier(asset.path.substr(1));
    const std::string directory = specifier.parent_path();
    if (specifier.extension() == ".js" && (directory == "common" || directory == "report")) {
      std::string source(asset.content);
      source = std::regex_replace(source, sibling_import, fmt::format("from \"{}/", directory));
      source = std::regex_replace(source, parent_import, "from \"");
      imports[specifier.string()] = format_data_url(asset.content_type, source);
    }
  }
  return {{"imports", imports}};
}

Json convert_roster(const Roster& roster) {
  Json people = Json::array();
  for (const RosterEntry& person : roster) {
    const std::size_t radio = people.size();
    people.push_back({{"radio", radio},
                      {"name", person.name.empty() ? fmt::format("Radio {}", radio) : person.name},
                      {"crew", person.crew},
                      {"role", person.role}});
  }
  return people;
}

Json convert_faults(const Scenario& scenario, const Replay& replay) {
  Json faults = Json::array();
  for (const AppliedFault& applied : replay.faults) {
    const Fault& fault = scenario.faults[applied.fault_index];
    faults.push_back({{"kind", fault_kind_names.at(static_cast<std::size_t>(fault.kind))},
                      {"start_s", fault.at_s},
                      {"end_s", fault.at_s + fault.duration_s},
                      {"storage", crash_storage_names.at(static_cast<std::size_t>(fault.storage))},
                      {"loss", fault.loss},
                      {"radios", applied.radios}});
  }
  return faults;
}

Json convert_replay(const Replay& replay) {
  Json frames = Json::array();
  for (const EncodedFrame& frame : replay.frames) {
    frames.push_back({{"time_s", frame.time_s}, {"base64", encode_base64(frame.bytes)}});
  }
  return {{"step_s", replay.step_s}, {"frames", std::move(frames)}};
}

/// Returns the names for readers that the page shares with the verdict, by key.
Json build_labels(const Report& report) {
  Json labels;
  for (const ContractRow& row : report.contract) {
    labels[row.key] = get_contract_label(row.key);
  }
  for (std::size_t index = 0; index < gap_cause_names.size(); ++index) {
    labels[std::string(gap_cause_names.at(index))] = get_cause_label(static_cast<GapCause>(index));
  }
  return labels;
}

/// Returns the `ReportData` of web/report/report_data.js.
Json build_page_data(const Scenario& scenario, const Report& report, const Replay& replay) {
  const auto& grid = scenario.terrain.grid;
  return {{"scenario_name", scenario.path.filename().string()},
          {"origin",
           {{"latitude_deg", scenario.origin.latitude_deg},
            {"longitude_deg", scenario.origin.longitude_deg}}},
          {"battery_reserve_share", scenario.budget.reserve},
          {"roster", convert_roster(scenario.roster)},
          {"terrain", grid ? Json::parse(format_terrain_json(*grid)) : Json()},
          {"faults", convert_faults(scenario, replay)},
          {"notices", find_web_asset("/third-party-notices.txt").value().content},
          {"labels", build_labels(report)},
          {"min_coverage_share", min_coverage_share},
          {"report", convert_report_to_json(report)},
          {"replay", convert_replay(replay)}};
}

std::string format_resources(const Json& page_data) {
  std::string html =
      fmt::format("<link rel=\"icon\" href=\"{}\">\n", format_asset_url("/icon.svg"));
  for (const char* path : {"/vendor/leaflet.css", "/common/base.css", "/report/report.css"}) {
    html += fmt::format("<link rel=\"stylesheet\" href=\"{}\">\n", format_asset_url(path));
  }
  for (const char* path : {"/vendor/leaflet.min.js", "/vendor/chart.min.js"}) {
    html += fmt::format("<script src=\"{}\"></script>\n", format_asset_url(path));
  }
  return html + format_json_script(R"(type="importmap")", build_import_map()) +
         format_json_script(R"(type="application/json" id="report-data")", page_data);
}

}  // namespace

std::string format_html_report(const Scenario& scenario, const Report& report,
                               const Replay& replay) {
  std::string page(find_web_asset("/report/template.html").value().content);
  page.replace(page.find(resource_placeholder), resource_placeholder.size(),
               format_resources(build_page_data(scenario, report, replay)));
  return page;
}

}  // namespace ridgeline
