#include "net/address.h"

#include <boost/url/authority_view.hpp>
#include <boost/url/host_type.hpp>

namespace keel {

Result<Address> parse_address(std::string_view text) {
  const auto parsed = boost::urls::parse_authority(text);
  if (!parsed || parsed->has_userinfo() || parsed->encoded_host().empty() || parsed->port().empty() ||
      parsed->port() != std::to_string(parsed->port_number())) {
    return fail(Errc::invalid, "{:?} is not an address: write HOST:PORT, such as 10.0.0.1:7000", text);
  }
  return Address{parsed->host_address(), parsed->port_number()};
}

std::string to_string(const Address& address) {
  const bool ipv6 = address.host.find(':') != std::string::npos;
  return ipv6 ? fmt::format("[{}]:{}", address.host, address.port)
              : fmt::format("{}:{}", address.host, address.port);
}

}  // namespace keel
