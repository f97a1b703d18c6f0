#pragma once

namespace ridgeline {

/// Asks Linux to move the process's heap into huge pages. A simulation visits every radio's tables
/// each second, so with small pages most cache misses are also TLB misses. It has no effect before
/// Linux 6.1, or without free huge pages.
void collapse_heap_pages();

}  // namespace ridgeline
