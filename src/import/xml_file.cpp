#include "import/xml_file.hpp"

#include <algorithm>
#include <regex>
#include <utility>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t max_file_size_mib = 256;

std::string get_declared_encoding(const std::string& content) {
  constexpr std::size_t max_declaration_size = 256;
  static const std::regex declaration(R"(^\s*<\?xml[^>]*\sencoding\s*=\s*["']([\w.:-]+)["'])");
  const std::string prefix = content.substr(0, max_declaration_size);
  std::smatch match;
  // A declaration that matches as ASCII is not in UTF-16, although .NET's StringWriter says so.
  const bool is_utf8 = !std::regex_search(prefix, match, declaration) ||
                       to_lowercase(match.str(1)).starts_with("utf");
  return is_utf8 ? "UTF-8" : match.str(1);
}

}  // namespace

std::string read_xml_text(const std::filesystem::path& path) {
  std::string content = read_binary_file(path, max_file_size_mib);
  std::string encoding = get_declared_encoding(content);
  std::string text = decode_file_content(std::move(content), std::move(encoding), path);
  // A power loss can leave NUL padding, which the parser would take for the end of the text.
  std::ranges::replace(text, '\0', ' ');
  return text;
}

}  // namespace ridgeline
