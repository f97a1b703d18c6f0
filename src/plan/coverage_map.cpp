#include "plan/coverage_map.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "xml/xml.hpp"

namespace ridgeline {
namespace {

constexpr double max_side_px = 1000;
constexpr double legend_width_px = 760;
constexpr double legend_height_px = 70;
constexpr double character_width_px = 8.5;
constexpr double line_height_px = 16;
constexpr int shade_count = 10;
constexpr int track_point_count = 60;

struct CoverageStyle {
  Coverage coverage;
  const char* color;
  const char* label;
};
constexpr std::array<CoverageStyle, 3> coverage_styles = {
    {{Coverage::existing, "#009e73", "Covered already"},
     {Coverage::proposed, "#56b4e9", "Covered with the proposed repeaters"},
     {Coverage::dead_zone, "#d55e00", "Dead zone"}}};

std::string format_length(double length_px) { return fmt::format("{:.1f}", length_px); }

class CoverageMap {
 public:
  explicit CoverageMap(const Plan& plan)
      : plan_(plan),
        area_(plan.raster.get_area()),
        size_m_(area_.high - area_.low),
        pixels_per_m_(max_side_px / std::max(size_m_.east, size_m_.north)) {}

  std::string format_svg() {
    const double width_px = std::max(size_m_.east * pixels_per_m_, legend_width_px);
    const double height_px = size_m_.north * pixels_per_m_;
    svg_ = append_element(
        document_.root(), "svg",
        {{"xmlns", "http://www.w3.org/2000/svg"},
         {"viewBox", fmt::format("0 0 {:.0f} {:.0f}", width_px, height_px + legend_height_px)},
         {"font-family", "sans-serif"},
         {"font-size", "14"}});
    append_element(svg_, "title", {}, "Repeater plan");
    append_element(svg_, "rect", {{"width", "100%"}, {"height", "100%"}, {"fill", "white"}});
    if (plan_.scenario.terrain.grid) {
      draw_relief(*plan_.scenario.terrain.grid);
    }
    for (const CoverageStyle& style : coverage_styles) {
      draw_rectangles(plan_.list_rectangles(style.coverage), style.color, 0.4);
    }
    draw_tracks();
    draw_repeaters();
    draw_legend(height_px);
    return serialize_xml(document_, pugi::format_indent);
  }

 private:
  /// In the result, `north` is the distance from the top edge.
  [[nodiscard]] Vector2 to_pixels(Vector2 position_m) const {
    return Vector2{position_m.east - area_.low.east, area_.high.north - position_m.north} *
           pixels_per_m_;
  }
  [[nodiscard]] Vector2 locate_radio(std::size_t radio, double time_s = 0) const {
    return to_pixels(plan_.scenario.get_track_state(radio, time_s).position_m);
  }

  void draw_rectangles(const std::vector<Bounds>& rectangles, const char* color, double opacity) {
    std::string path;
    for (const auto& [low_m, high_m] : rectangles) {
      const Vector2 low = to_pixels(low_m);
      const Vector2 high = to_pixels(high_m);
      path += fmt::format("M{0:.1f} {1:.1f}H{2:.1f}V{3:.1f}H{0:.1f}z", low.east, low.north,
                          high.east, high.north);
    }
    append_element(svg_, "path",
                   {{"d", path}, {"fill", color}, {"opacity", fmt::format("{:.2f}", opacity)}});
  }

  /// Shades the slopes that face away from the northwest.
  void draw_relief(const ElevationGrid& grid) {
    const Vector2 step_m{-grid.cell_size_m.east, grid.cell_size_m.north};
    std::vector<int> shades;
    for (std::size_t cell = 0; cell < plan_.raster.get_cell_count(); ++cell) {
      const Vector2 center_m = plan_.raster.get_center_m(cell);
      const double slope =
          (grid.get_elevation_m(center_m + step_m) - grid.get_elevation_m(center_m - step_m)) /
          (2 * get_length(step_m));
      shades.push_back(std::clamp(static_cast<int>((0.45 + slope) * shade_count), 0, shade_count));
    }
    for (int shade = 1; shade <= shade_count; ++shade) {
      draw_rectangles(
          plan_.raster.list_runs([&](std::size_t cell) { return shades[cell] == shade; }), "black",
          0.6 * shade / shade_count);
    }
  }

  void draw_tracks() {
    std::string path;
    for (std::size_t radio = 0; radio < plan_.scenario.get_person_count(); ++radio) {
      for (int index = 0; index <= track_point_count; ++index) {
        const Vector2 point = locate_radio(
            radio, static_cast<double>(plan_.scenario.duration_s) * index / track_point_count);
        path += fmt::format("{}{:.0f} {:.0f}", index == 0 ? 'M' : 'L', point.east, point.north);
      }
    }
    append_element(svg_, "path",
                   {{"d", path},
                    {"fill", "none"},
                    {"stroke", "#f0e442"},
                    {"stroke-width", "2"},
                    {"stroke-linecap", "round"}});
  }

  void draw_text(Vector2 point, std::string_view text) {
    append_element(svg_, "text",
                   {{"x", format_length(point.east)},
                    {"y", format_length(point.north)},
                    {"stroke", "white"},
                    {"stroke-width", "4"},
                    {"paint-order", "stroke"}},
                   text);
  }

  void draw_marker(Vector2 point, std::string_view color) {
    append_element(svg_, "circle",
                   {{"cx", format_length(point.east)},
                    {"cy", format_length(point.north)},
                    {"r", "7"},
                    {"fill", color},
                    {"stroke", "black"}});
    occupied_boxes_.push_back(Bounds{point, point}.expand(7));
  }

  /// Draws `label` at the nearest position beside `point` that is free and within the map.
  void draw_label(Vector2 point, std::string_view label) {
    const Vector2 size{character_width_px * static_cast<double>(label.size()), line_height_px};
    const Bounds map{{},
                     {std::max(size_m_.east * pixels_per_m_, legend_width_px),
                      size_m_.north * pixels_per_m_ + 10}};
    const auto get_box = [&](int index) {
      const int row = (index + 2) / 4 * (index % 4 < 2 ? -1 : 1);
      const Vector2 low = point + Vector2{index % 2 == 0 ? 11 : -11 - size.east,
                                          row * (line_height_px + 1) - line_height_px / 2};
      return Bounds{low, low + size};
    };
    const auto is_free = [&](const Bounds& box) {
      return map.contains(box.low) && map.contains(box.high) &&
             std::ranges::all_of(occupied_boxes_, [&](const Bounds& other) {
               return other.intersect(box).is_empty();
             });
    };
    constexpr int position_count = 200;
    int index = 0;
    while (index < position_count && !is_free(get_box(index))) {
      ++index;
    }
    const Bounds box = occupied_boxes_.emplace_back(get_box(index % position_count));
    draw_text({box.low.east, box.high.north - 3}, label);
  }

  void draw_line(Vector2 start, Vector2 end) {
    append_element(svg_, "path",
                   {{"d", fmt::format("M{:.1f} {:.1f}L{:.1f} {:.1f}", start.east, start.north,
                                      end.east, end.north)},
                    {"stroke", "black"}});
  }

  void draw_repeaters() {
    for (const auto& [first, second] : plan_.links) {
      draw_line(locate_radio(first), locate_radio(second));
    }
    std::vector<std::pair<RadioId, std::string>> labels;
    for (const RepeaterSite& site : plan_.list_sites()) {
      if (site.radio != plan_.scenario.command_post) {
        labels.emplace_back(site.radio, site.repeater.name);
      }
    }
    if (plan_.scenario.command_post) {
      labels.emplace_back(*plan_.scenario.command_post, "Command post");
    }
    for (const auto& [radio, label] : labels) {
      draw_marker(locate_radio(radio), radio == plan_.scenario.command_post ? "black" : "white");
    }
    for (const auto& [radio, label] : labels) {
      draw_label(locate_radio(radio), label);
    }
  }

  void draw_legend(double top_px) {
    Vector2 point{15, top_px + 20};
    for (const CoverageStyle& style : coverage_styles) {
      draw_marker(point, style.color);
      draw_text(point + Vector2{11, 5}, style.label);
      point.east += 50 + 7 * static_cast<double>(std::string_view(style.label).size());
    }
    const double scale_m = std::pow(10, std::floor(std::log10(0.25 * max_side_px / pixels_per_m_)));
    const Vector2 end{10 + scale_m * pixels_per_m_, top_px + 50};
    draw_line({10, end.north}, end);
    draw_text(
        end + Vector2{8, 5},
        fmt::format("{} km. North is up. Tracks are yellow, and links black.", scale_m / 1000));
  }

  const Plan& plan_;
  Bounds area_;
  Vector2 size_m_;
  double pixels_per_m_;
  pugi::xml_document document_;
  pugi::xml_node svg_;
  /// Those of the markers and labels, in pixels.
  std::vector<Bounds> occupied_boxes_;
};

}  // namespace

std::string format_coverage_map(const Plan& plan) { return CoverageMap(plan).format_svg(); }

}  // namespace ridgeline
