#pragma once

namespace ridgeline {

/// Makes the kernel refuse every new socket of this process, because many formats can name a URL
/// or a database server. Throws `std::system_error`.
void deny_network_access();

}  // namespace ridgeline
