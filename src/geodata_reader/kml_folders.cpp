#include "geodata_reader/kml_folders.hpp"

#include <cpl_minixml.h>
#include <ogrsf_frmts.h>

#include <cstddef>
#include <memory>
#include <string_view>
#include <utility>

#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

bool has_extension(const char* path, const char* extension) {
  return EQUAL(CPLGetExtension(path), extension);
}

/// Returns `path`, or for a KMZ file its document, which is the first KML file in it.
std::string find_document_path(const std::string& path) {
  if (has_extension(path.c_str(), "kmz")) {
    const std::string archive = "/vsizip/" + path;
    const CPLStringList members(VSIReadDirRecursive(archive.c_str()));
    for (int index = 0; index < members.size(); ++index) {
      if (has_extension(members[index], "kml")) {
        return archive + "/" + members[index];
      }
    }
  }
  return path;
}

/// Returns the text in UTF-8, or an empty string if `path` is no file.
std::string read_document(const std::string& path) {
  GByte* bytes = nullptr;
  vsi_l_offset size = 0;
  if (VSIIngestFile(nullptr, path.c_str(), &bytes, &size, -1) == 0) {
    return {};
  }
  const std::unique_ptr<GByte, decltype(&VSIFree)> owner(bytes, VSIFree);
  return decode_file_content(std::string(bytes, bytes + size), "UTF-8", path);
}

/// Returns the depth of each `Document` and `Folder` from `first` on, in document order.
std::vector<std::size_t> list_container_depths(const CPLXMLNode* first) {
  std::vector<std::size_t> depths;
  std::vector<std::pair<const CPLXMLNode*, std::size_t>> stack = {{first, 0}};
  while (!stack.empty()) {
    const auto [node, depth] = stack.back();
    stack.pop_back();
    if (node == nullptr) {
      continue;
    }
    stack.emplace_back(node->psNext, depth);
    const std::string_view name = node->eType == CXT_Element ? node->pszValue : "";
    if (name == "kml") {
      stack.emplace_back(node->psChild, depth);
    } else if (name == "Document" || name == "Folder") {
      depths.push_back(depth);
      stack.emplace_back(node->psChild, depth + 1);
    }
  }
  return depths;
}

CPLXMLTreeCloser parse_document(const GDALDataset& dataset) {
  CPLXMLTreeCloser document(
      CPLParseXMLString(read_document(find_document_path(dataset.GetDescription())).c_str()));
  CPLStripXMLNamespace(document.get(), nullptr, TRUE);
  return document;
}

bool is_element(const CPLXMLNode& node, std::string_view name) {
  return node.eType == CXT_Element && node.pszValue == name;
}

/// Moves what follows the first ring of `boundary` into a new sibling, if that has another ring.
bool split_boundary(CPLXMLNode& boundary) {
  CPLXMLNode* ring = CPLGetXMLNode(&boundary, "LinearRing");
  if (ring == nullptr || CPLGetXMLNode(ring->psNext, "=LinearRing") == nullptr) {
    return false;
  }
  CPLXMLNode* sibling = CPLCreateXMLNode(nullptr, CXT_Element, boundary.pszValue);
  sibling->psChild = std::exchange(ring->psNext, nullptr);
  sibling->psNext = std::exchange(boundary.psNext, sibling);
  return true;
}

}  // namespace

std::optional<std::string> separate_kml_holes(GDALDataset& dataset) {
  if (std::string_view(dataset.GetDriverName()) != "LIBKML") {
    return std::nullopt;
  }
  const CPLXMLTreeCloser document = parse_document(dataset);
  bool is_changed = false;
  for (std::vector<CPLXMLNode*> stack = {document.get()}; !stack.empty();) {
    CPLXMLNode* node = stack.back();
    stack.pop_back();
    if (node != nullptr) {
      is_changed = (is_element(*node, "innerBoundaryIs") && split_boundary(*node)) || is_changed;
      stack.insert(stack.end(), {node->psNext, node->psChild});
    }
  }
  if (!is_changed) {
    return std::nullopt;
  }
  const std::string name =
      std::string("/vsimem/") + CPLGetBasename(dataset.GetDescription()) + ".kml";
  CPLSerializeXMLTreeToFile(document.get(), name.c_str());
  return name;
}

std::vector<std::vector<std::string>> list_parent_layers(GDALDataset& dataset) {
  std::vector<std::vector<std::string>> parents(static_cast<std::size_t>(dataset.GetLayerCount()));
  if (std::string_view(dataset.GetDriverName()) != "LIBKML") {
    return parents;
  }
  const CPLXMLTreeCloser document = parse_document(dataset);
  std::vector<std::size_t> depths = list_container_depths(document.get());
  // The root is a layer only if it has features of its own.
  if (depths.size() == parents.size() + 1) {
    depths.erase(depths.begin());
  }
  if (depths.size() != parents.size()) {
    return parents;
  }
  // An empty name stands for a root that is no layer.
  std::vector<std::string> names;
  for (std::size_t index = 0; index < depths.size(); ++index) {
    names.resize(depths[index]);
    parents[index] = names;
    names.emplace_back(dataset.GetLayer(static_cast<int>(index))->GetName());
  }
  return parents;
}

}  // namespace ridgeline
