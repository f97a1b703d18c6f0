#pragma once

#include <cpl_error.h>
#include <fmt/format.h>

#include <string_view>

#include "geodata_reader/file_filter.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {

/// Throws `InputError` with `cause` and GDAL's last error message.
[[noreturn]] inline void throw_gdal_error(std::string_view cause) {
  throw InputError(
      fmt::format("{}: {}", cause, to_single_line(CPLGetLastErrorMsg() + describe_denied_file())));
}

}  // namespace ridgeline
