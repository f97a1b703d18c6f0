#pragma once

#include <cpl_error.h>
#include <fmt/format.h>

#include <string_view>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {

/// Throws `InputError` with `cause` and GDAL's last error message.
[[noreturn]] inline void throw_gdal_error(std::string_view cause) {
  throw InputError(fmt::format("{}: {}", cause, to_single_line(CPLGetLastErrorMsg())));
}

}  // namespace ridgeline
