// keel network, and the options for a VM's rules
#include "cli/network.h"

#include "cli/text.h"

namespace keel::cli {
namespace {

using Texts = std::vector<std::string>;

std::string list_text(const Json& rules) {
  return rules.empty() ? "-" : printable(fmt::to_string(fmt::join(rules.get<Texts>(), " ")));
}

void print_network(const Cli& cli, const Json& network) {
  const Json& prefix = network.at("prefix");
  std::string text = prefix.is_null() ? "The cluster has no prefix, so VMs have only tunnels\n"
                                      : fmt::format("VMs' addresses are in {}\n", word(prefix));
  if (!prefix.is_null() && !network.at("gives_auto"))
    text += "Since the lease store was rebuilt, --address auto needs `keel network set --auto-from`\n";
  std::vector<Texts> rows{{"VM", "ADDRESS", "LISTEN", "CONNECT"}};
  for (const Json& vm : network.at("vms"))
    rows.push_back({word(vm.at("name")), word(vm.at("address")), list_text(vm.at("listen")),
                    list_text(vm.at("connect"))});
  cli.print(network, rows.size() > 1 ? text + table(std::move(rows)) : text);
}

std::string connections_text(const Json& connections) {
  if (connections.empty()) return "No connection is open\n";
  std::vector<Texts> rows{{"PORT", "WAY", "PEER", "TUNNEL", "AGE", "UNACKNOWLEDGED"}};
  for (const Json& each : connections) {
    const std::string peer = word(each.at("peer"));
    const Json& age = each.at("age_s");
    rows.push_back({word(each.at("port")), each.at("dialled") ? "out" : "in",
                    each.at("name").is_null() ? peer : word(each.at("name")) + peer.substr(peer.rfind(':')),
                    word(each.at("tunnel")), age.is_null() ? "-" : fmt::format("{:.0f} s", age.get<double>()),
                    word(each.at("unacknowledged"))});
  }
  return table(std::move(rows));
}

void add_rules_option(CLI::App& command, const char* name, std::optional<Texts>& rules, const char* form,
                      const char* summary) {
  const auto take = [&rules](const Texts& given) { rules = given == Texts{"none"} ? Texts{} : given; };
  command.add_option_function<Texts>(name, take, summary)->type_name(form)->allow_extra_args(false);
}

}  // namespace

void add_network_options(CLI::App& command, NetworkSpec& network) {
  add_rules_option(command, "--listen", network.listen, "PORT[:from=SOURCES]",
                   "A port of the guest that may be reached, or none; repeat it for more");
  add_rules_option(command, "--connect", network.connect, "NAME:PORT[:via=tunnel]",
                   "A name, address or prefix that the guest may dial, or none; repeat it for more");
  command.add_option("--address", network.address, "An address for life, from the cluster's prefix, or auto")
      ->type_name("ADDRESS");
}

Result<network::Rules> rules_in(const Json& network) {
  if (network.is_null()) return {};
  Json stored{{"listen", network.at("listen")}, {"connect", network.at("connect")}};
  if (!network.at("address").is_null()) stored["address"] = network.at("address");
  return network::decode_rules(to_text(stored));
}

NetworkSpec spec_of(const network::Rules& rules) {
  if (rules.empty()) return {};
  NetworkSpec spec{Texts{}, Texts{}};
  for (const network::ListenRule& rule : rules.listen) spec.listen->push_back(network::to_text(rule));
  for (const network::ConnectRule& rule : rules.connect) spec.connect->push_back(network::to_text(rule));
  return spec;
}

std::string rules_text(const Json& network) {
  Texts parts;
  if (!network.is_null()) {
    if (!network.at("address").is_null()) parts.push_back("address " + word(network.at("address")));
    for (const char* kind : {"listen", "connect"}) {
      if (!network.at(kind).empty()) parts.push_back(fmt::format("{} {}", kind, list_text(network.at(kind))));
    }
  }
  return parts.empty() ? "no rule" : fmt::to_string(fmt::join(parts, "; "));
}

void add_vm_connections_command(Cli& cli, CLI::App& vm) {
  const auto name = std::make_shared<std::string>();
  const auto list = [&cli, name](ApiClient& api) {
    return api.get(vm_target(*name) + "/connections").map([&](const Json& answer) {
      cli.print(answer, connections_text(answer.at("connections")));
    });
  };
  cli.api_command(vm, "connections", "List a VM's TCP connections", list)
      ->add_option("VM", *name)
      ->required();
}

void add_network_commands(Cli& cli) {
  CLI::App& group = cli.group("network", "VMs' addresses, and what they may reach");
  cli.api_command(group, "show", "List the prefix, and each VM's address and rules", [&cli](ApiClient& api) {
    return api.get("/v1/network").map(std::bind_front(print_network, std::cref(cli)));
  });

  struct Options {
    std::string prefix;
    std::optional<std::string> auto_from;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& set = *cli.api_command(
      group, "set", "Set the prefix that is routed to the hosts", [&cli, options](ApiClient& api) {
        std::string target = "/v1/network?prefix=" + url_escape(options->prefix);
        if (options->auto_from) target += "&auto_from=" + url_escape(*options->auto_from);
        return api.json("PUT", target).map(std::bind_front(print_network, std::cref(cli)));
      });
  set.add_option("--prefix", options->prefix, "Such as 10.40.0.0/20")->type_name("PREFIX")->required();
  set.add_option("--auto-from", options->auto_from,
                 "--address auto gives none below this. No VM may have had a later one")
      ->type_name("ADDRESS");
}

}  // namespace keel::cli
