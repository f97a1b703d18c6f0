#include "simulator/huge_pages.hpp"

#include <sys/mman.h>

#include <cstdint>
#include <fstream>
#include <sstream>
#include <string>

namespace ridgeline {
namespace {

/// `MADV_COLLAPSE`, which glibc defines only from version 2.37.
constexpr int collapse_advice = 25;
constexpr std::uintptr_t huge_page_bytes = std::uintptr_t{2} << 20U;

/// A failure ends a call, so each huge page gets its own.
void collapse_pages(std::uintptr_t begin, std::uintptr_t end) {
  for (std::uintptr_t page = (begin + huge_page_bytes - 1) / huge_page_bytes * huge_page_bytes;
       page + huge_page_bytes <= end; page += huge_page_bytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel lists its mappings as integers.
    madvise(reinterpret_cast<void*>(page), huge_page_bytes, collapse_advice);
  }
}

}  // namespace

void collapse_heap_pages() {
  std::ifstream mappings("/proc/self/smaps");
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  for (std::string line; std::getline(mappings, line);) {
    std::istringstream fields(line);
    if (line.starts_with("Anonymous:")) {
      std::string key;
      std::uintptr_t resident_kib = 0;
      // Sparse mappings, such as thread stacks, would grow.
      if (fields >> key >> resident_kib && 2 * resident_kib * 1024 >= end - begin) {
        collapse_pages(begin, end);
      }
    } else if (line.find('-') < line.find(' ')) {
      char separator = 0;
      fields >> std::hex >> begin >> separator >> end;
    }
  }
}

}  // namespace ridgeline
