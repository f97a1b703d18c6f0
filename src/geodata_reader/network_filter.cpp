#include "geodata_reader/network_filter.hpp"

#include <seccomp.h>

#include <cerrno>
#include <memory>
#include <system_error>

namespace ridgeline {

void deny_network_access() {
  const auto check_result = [](int result) {
    if (result != 0) {
      throw std::system_error(-result, std::generic_category(), "cannot load the seccomp filter");
    }
  };
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                      seccomp_release);
  check_result(seccomp_rule_add(filter.get(), SCMP_ACT_ERRNO(EACCES), SCMP_SYS(socket), 0));
  check_result(seccomp_load(filter.get()));
}

}  // namespace ridgeline
