#include "scenario/contract_table.hpp"

#include <fmt/format.h>

namespace ridgeline {

ContractSettings read_contract(TableReader& table) {
  ContractSettings contract;
  if (table.find_node("accuracy") != nullptr) {
    table.read_choice("accuracy", contract.accuracy.emplace(), accuracy_column_names);
  }
  if (table.find_node("max_bytes_per_radio_minute") != nullptr) {
    table.read_number("max_bytes_per_radio_minute", contract.max_bytes_per_radio_minute.emplace(),
                      {1, 1e9});
  }
  table.reject_unknown_keys();
  return contract;
}

std::string format_contract(const ContractSettings& contract) {
  std::string keys;
  if (contract.accuracy) {
    keys += fmt::format("accuracy = \"{}\"\n",
                        accuracy_column_names.at(static_cast<std::size_t>(*contract.accuracy)));
  }
  if (contract.max_bytes_per_radio_minute) {
    keys += fmt::format("max_bytes_per_radio_minute = {}\n", *contract.max_bytes_per_radio_minute);
  }
  return keys.empty() ? "" : "\n[contract]\n" + keys;
}

}  // namespace ridgeline
