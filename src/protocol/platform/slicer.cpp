#include "protocol/platform/slicer.hpp"

namespace ridgeline::core {

void* Slicer::allocate_frame(std::size_t size) {
  const std::size_t count = 1 + (size + sizeof(Header) - 1) / sizeof(Header);
  const bool fits = count <= stack_.size() - used_count_;
  Header* const header = fits ? &stack_[used_count_] : new Header[count];
  header->slicer = fits ? this : nullptr;
  used_count_ += fits ? count : 0;
  return header + 1;
}

void Slicer::free_frame(void* frame) {
  Header* const header = static_cast<Header*>(frame) - 1;
  if (Slicer* const slicer = header->slicer; slicer != nullptr) {
    slicer->used_count_ = static_cast<std::size_t>(header - slicer->stack_.data());
  } else {
    delete[] header;
  }
}

}  // namespace ridgeline::core
