#pragma once

#include <stdexcept>

namespace ridgeline {

/// Invalid user input. The message names the file, line, key and value where they are known.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// An elevation grid has the coordinates of a projection, but neither it nor the scenario names
/// one.
class MissingCrsError : public InputError {
 public:
  using InputError::InputError;
};

}  // namespace ridgeline
