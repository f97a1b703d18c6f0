#include "import/interrupted_gpx.hpp"

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>
#include <vector>

namespace ridgeline {
namespace {

/// In nesting order. A recording can resume with a tag of any level but `other`.
enum class Level : std::uint8_t { document, track, segment, point, other };

/// `markup` starts with the `<` of a start or end tag.
std::string_view get_tag_name(std::string_view markup) {
  markup.remove_prefix(markup.starts_with("</") ? 2 : 1);
  return markup.substr(0, markup.find_first_of(" \t\r\n/<>"));
}

Level get_level(std::string_view name) {
  name.remove_prefix(name.find(':') + 1);
  if (name == "gpx" || name == "?xml") {
    return Level::document;
  }
  if (name == "trk" || name == "rte") {
    return Level::track;
  }
  if (name == "trkseg") {
    return Level::segment;
  }
  return name == "trkpt" || name == "rtept" || name == "wpt" ? Level::point : Level::other;
}

constexpr std::array<std::pair<std::string_view, std::string_view>, 2> section_delimiters = {
    {{"<!--", "-->"}, {"<![CDATA[", "]]>"}}};

/// Returns the size of the tag, comment or CDATA section at the start of `text`, or 0 if it does
/// not end before the next of its kind starts.
std::size_t get_markup_size(std::string_view text) {
  for (const auto& [opening, closing] : section_delimiters) {
    if (text.starts_with(opening)) {
      const std::size_t offset = text.substr(0, text.find(opening, 1)).find(closing);
      return offset == std::string_view::npos ? 0 : offset + closing.size();
    }
  }
  // A document type can contain declarations.
  const std::size_t offset = text.find_first_of(text.starts_with("<!DOCTYPE") ? ">" : "<>", 1);
  return offset != std::string_view::npos && text[offset] == '>' ? offset + 1 : 0;
}

/// Returns the offset of the first tag after the start of `text` with which a recording can resume.
std::size_t find_resumption(std::string_view text) {
  std::size_t offset = text.find('<', 1);
  while (offset != std::string_view::npos &&
         get_level(get_tag_name(text.substr(offset))) == Level::other) {
    offset = text.find('<', offset + 1);
  }
  return offset;
}

class GpxCompleter {
 public:
  explicit GpxCompleter(std::string_view text) : rest_(text) {}

  CompletedGpx complete_text() {
    while (true) {
      copy_bytes(rest_.find('<'));
      if (rest_.empty()) {
        break;
      }
      if (!read_markup()) {
        copy_bytes(rest_.size());
        return std::move(result_);
      }
    }
    result_.is_truncated = !open_elements_.empty() || has_torn_tag_;
    close_elements(Level::document);
    return std::move(result_);
  }

 private:
  struct OpenElement {
    std::string_view name;
    /// Of the start tag in `result_.text`.
    std::size_t offset = 0;
  };

  void copy_bytes(std::size_t count) {
    const std::string_view bytes = rest_.substr(0, count);
    result_.text += bytes;
    rest_.remove_prefix(bytes.size());
  }

  /// Keeps the line breaks.
  void erase_output_from(std::size_t offset) {
    const auto begin = result_.text.begin() + static_cast<std::ptrdiff_t>(offset);
    result_.text.erase(
        std::remove_if(begin, result_.text.end(), [](char character) { return character != '\n'; }),
        result_.text.end());
  }

  /// Closes the open elements that cannot contain one of `level`. Returns whether there were any.
  bool close_elements(Level level) {
    const std::size_t open_count = open_elements_.size();
    for (; !open_elements_.empty(); open_elements_.pop_back()) {
      const auto [name, offset] = open_elements_.back();
      if (get_level(name) < level) {
        break;
      }
      if (get_level(name) == Level::point) {
        erase_output_from(offset);
      } else {
        result_.text.append("</").append(name).append(">");
      }
    }
    return open_elements_.size() != open_count;
  }

  /// Returns false at a syntax error that no interrupted write explains.
  bool read_markup() {
    const std::size_t size = get_markup_size(rest_);
    if (size == 0) {
      const std::size_t offset = result_.text.size();
      const std::size_t next_offset = find_resumption(rest_);
      // Only a comment or a CDATA section can contain other tags.
      if (has_torn_tag_ || (!rest_.starts_with("<!") && next_offset != rest_.find('<', 1))) {
        return false;
      }
      copy_bytes(next_offset);
      erase_output_from(offset);
      has_torn_tag_ = true;
      return true;
    }
    const std::string_view tag = rest_.substr(0, size);
    const std::string_view name = get_tag_name(tag);
    const Level level = get_level(name);
    const bool is_end_tag = tag.starts_with("</");
    if (level < (is_end_tag ? Level::point : Level::other)) {
      const bool was_open = close_elements(is_end_tag ? Level::point : level);
      result_.resume_count += was_open || has_torn_tag_ ? 1 : 0;
    }
    has_torn_tag_ = false;
    if (is_end_tag) {
      if (open_elements_.empty() || open_elements_.back().name != name) {
        return false;
      }
      open_elements_.pop_back();
    } else if (!tag.ends_with("/>") && !name.starts_with('?') && !name.starts_with('!')) {
      open_elements_.push_back({name, result_.text.size()});
    }
    copy_bytes(size);
    return true;
  }

  std::string_view rest_;
  std::vector<OpenElement> open_elements_;
  bool has_torn_tag_ = false;
  CompletedGpx result_;
};

}  // namespace

bool has_torn_section(std::string_view text) {
  for (std::size_t offset = 0; (offset = text.find("<!", offset)) != std::string_view::npos;) {
    const std::size_t size = get_markup_size(text.substr(offset));
    if (size == 0) {
      return true;
    }
    offset += size;
  }
  return false;
}

CompletedGpx complete_interrupted_gpx(std::string_view text) {
  return GpxCompleter(text).complete_text();
}

}  // namespace ridgeline
