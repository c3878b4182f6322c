#include "tunnel/options.h"

namespace keel::tunnel {

Result<Forward> parse_forward(std::string_view text) {
  const size_t colon = text.rfind(':');
  const std::string_view local = text.substr(0, colon);
  const Result<uint16_t> port =
      network::parse_port(colon == std::string_view::npos ? text : text.substr(colon + 1));
  const Result<Address> listen = parse_address(
      local.find(':') == std::string_view::npos ? fmt::format("127.0.0.1:{}", local) : std::string(local));
  if (port && listen) return Forward{*listen, *port};
  return fail(Errc::invalid, "{} is not PORT, LOCAL_PORT:PORT or ADDRESS:LOCAL_PORT:PORT",
              network::in_quotes(text));
}

Result<Reverse> parse_reverse(std::string_view text) {
  const size_t equals = text.find('=');
  const Result<network::Target> target = network::parse_target(text.substr(0, equals));
  if (!target) return pass_on(target);
  if (target->addresses.length < 32) return fail(Errc::invalid, "a tunnel leads to one address or name");
  return parse_address(equals == std::string_view::npos ? text : text.substr(equals + 1))
      .map([&](const Address& dial) {
        return Reverse{*target, dial};
      });
}

}  // namespace keel::tunnel
