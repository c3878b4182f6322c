#include "host/gate/commands.h"

#include <sys/prctl.h>

#include "host/gate/census.h"
#include "net/http_client.h"

namespace keel::host {
namespace {

void add_certificates(CLI::App& command, TlsFiles& files) {
  command.add_option("--ca", files.ca, "The authority")->required();
  command.add_option("--cert", files.certificate, "The member's certificate")->required();
  command.add_option("--key", files.key, "Its key")->required();
}

Result<std::vector<Address>> parse_addresses(const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const Result<Address> address = parse_address(text);
    if (!address) return pass_on(address);
    addresses.push_back(*address);
  }
  return addresses;
}

Result<> check_gates(const Tls& tls, const std::vector<Address>& members) {
  BlockingHttpClient http(tls);
  for (const Address& member : members) {
    const Result<HttpResponse> answer = http.send(member, {.target = kGateTarget});
    if (!answer) return pass_on(answer);
    if (gating_in(answer) < Gating::ready) {
      return fail(Errc::conflict, "the member at {} must first be restarted with the new package and folder",
                  member);
    }
  }
  return {};
}

}  // namespace

GateCommands::GateCommands(CLI::App& app)
    : gate_(app.add_subcommand("etcd-gate", "Keep revoked certificates from an etcd member")),
      check_(app.add_subcommand("check-gates", "Fail unless each gate can take its member's own calls")) {
  gate_->add_option("--listen", listen_, "The member's client address")->required();
  gate_->add_option("--etcd-socket", options_.etcd_socket, "Where etcd listens")->required();
  CLI::Option* peer_socket =
      gate_->add_option("--peer-socket", options_.peer_socket, "Where etcd listens to the other members");
  gate_->add_option("--peer-listen", peer_listen_, "The member's peer addresses")
      ->delimiter(',')
      ->needs(peer_socket);
  gate_->add_option("--etcd-pid", options_.etcd, "The gate ends with this process")->required();
  gate_->add_option("--state-dir", options_.state_dir, "The folder for revoked.jsonl")->required();
  // Through the environment, so that a new `run` still starts a keeld of 0.4.0.
  gate_->add_option("--members", options_.members, "A file with the members' peer addresses")
      ->envname("KEEL_GATE_MEMBERS");
  gate_->add_flag("--etcd-has-no-key", options_.etcd_has_no_key, "etcd can call nobody but this gate")
      ->envname("KEEL_ETCD_HAS_NO_KEY");
  add_certificates(*gate_, files_);

  check_->add_option("ADDRESS", checked_, "The members' client addresses")->required();
  add_certificates(*check_, files_);
}

Result<> GateCommands::run() {
  const Result<Tls> tls = Tls::load(files_);
  if (!tls) return pass_on(tls);
  if (check_->parsed()) return parse_addresses(checked_).and_then(std::bind_front(check_gates, *tls));
  const Result<Address> listen = parse_address(listen_);
  if (!listen) return pass_on(listen);
  const Result<std::vector<Address>> peer_listen = parse_addresses(peer_listen_);
  if (!peer_listen) return pass_on(peer_listen);
  options_.listen = *listen;
  options_.peer_listen = *peer_listen;
  ::prctl(PR_SET_NAME, "keel-etcd-gate");
  return run_etcd_gate(options_, *tls);
}

}  // namespace keel::host
