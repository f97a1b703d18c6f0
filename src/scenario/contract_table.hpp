#pragma once

#include <string>

#include "scenario/table_reader.hpp"
#include "scoring/contract.hpp"

namespace ridgeline {

ContractSettings read_contract(TableReader& table);
/// Returns the TOML table, or an empty string if no key is set.
std::string format_contract(const ContractSettings& contract);

}  // namespace ridgeline
