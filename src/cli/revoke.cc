// keel cert revoke|revoked
#include "cli/revoke.h"

#include <set>

#include "cli/every_host.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "client/revocation_time.h"
#include "host/revocation_file.h"
#include "net/certificates.h"
#include "net/timer.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

// Hosts that reach each other or the lease store have all learnt of a revocation by then.
constexpr Duration kSpreading = 3s;

struct Options {
  std::string holder;
  std::string keep;
  bool cut_off = false;
  WaitOptions wait;
};

// etcd's gates and the banks do not say what they know, and have learnt of it in that time.
bool calls_other_servers(const std::string& holder) {
  const Role role = parse_holder(holder)->role;
  return role == Role::host || role == Role::etcd || role == Role::operator_;
}

// Whether a host that knows of the revocation finds all that it knows in the lease store.
Result<bool> is_stored(EveryHost& hosts) {
  bool stored = false;
  for (const auto& [host, address] : hosts.addresses()) {
    if (hosts.down.contains(host)) continue;
    hosts.ask(host, "/revocations?stored=1", 2s, [&](const Result<std::string>& body) {
      const Result<Json> answer = body.and_then(parse_json);
      stored = stored || (answer && answer->value("stored", false));
    });
  }
  return hosts.wait().map([&] { return stored; });
}

// Silent hosts may only be cut off, and so may the lease store. Two may be most of a VM's hosts, or of all
// that they have heard of so far, and nobody else can tell which those are.
Result<> check_silent(const std::set<std::string>& down, bool stored) {
  if (down.empty() || (down.size() == 1 && stored)) return {};
  if (down.size() == 1) {
    return fail(
        Errc::unknown,
        "the revocation is in force on every host that answers. {} does not, and the lease store is not "
        "known to have it: if those two still reach each other, that host accepts the certificate",
        some_of(down));
  }
  return fail(Errc::unknown,
              "the revocation is in force on every host that answers. {} do not: if they still run, they may "
              "vouch for each other and accept the certificate until they reach the others",
              some_of(down));
}

// What the hosts that answer have found out about etcd's members and the banks.
struct OtherServers {
  bool told = false;  // By a host that knows of one-way gates, if the holder is a member.
  std::map<std::string, bool> answers;
  std::set<std::string> bare;
  std::set<std::string> one_way;
  std::set<std::string> old_banks;
};

Result<OtherServers> ask_about_other_servers(EveryHost& hosts, Role revoked) {
  OtherServers found;
  for (const auto& [host, address] : hosts.addresses()) {
    if (hosts.down.contains(host)) continue;
    hosts.ask(host, "/revocations?gates=1", 5s, [&](const Result<std::string>& body) {
      const Result<Json> answer = body.and_then(parse_json);
      if (!answer || !answer->contains(revoked == Role::etcd ? "one_way_gates" : "gates")) return;
      found.told = true;
      for (const auto& [member, gated] : answer->at("gates").items()) {
        found.answers[member] |= !gated.is_null();
        if (gated == false) found.bare.insert(member);
      }
      for (const Json& member : answer->value("one_way_gates", Json::array()))
        found.one_way.insert(word(member));
      for (const Json& bank : answer->value("old_banks", Json::array())) found.old_banks.insert(word(bank));
    });
  }
  return hosts.wait().map([&] { return found; });
}

// Why a server may still accept the certificate. Empty if none is known to.
std::string doubt_about(const OtherServers& found, const Json& revocation, Role revoked) {
  const auto upgrade = [](const std::string& why) { return why + ". Finish the rolling upgrade"; };
  if (!found.told) return upgrade("none says whether etcd's members have gates");
  if (!found.bare.empty())
    return upgrade("these etcd members have no gate, and accept the certificate: " + some_of(found.bare));
  if (revoked != Role::etcd) {
    if (found.old_banks.empty()) return "";
    return upgrade("the bank at " + some_of(found.old_banks) +
                   " is of an earlier release, and accepts the certificate");
  }
  if (!found.one_way.empty())
    return upgrade("these etcd members accept the certificate in their own calls: " + some_of(found.one_way));
  // Hosts no longer hear a member that is cut off. Any other that is silent could form a majority with it.
  std::set<std::string> silent;
  for (const auto& [member, answers] : found.answers) {
    if (!answers) silent.insert(member);
  }
  if (silent.size() <= (is_blank(revocation.at("keep")) ? 1 : 0)) return "";
  return "these etcd members do not answer, and accept the certificate until they rejoin the others: " +
         some_of(silent);
}

Result<> check_other_servers(EveryHost& hosts, const Json& revocation) {
  const Role revoked = parse_holder(revocation.at("holder").get<std::string>())->role;
  return ask_about_other_servers(hosts, revoked).and_then([&](const OtherServers& found) -> Result<> {
    const std::string doubt = doubt_about(found, revocation, revoked);
    if (doubt.empty()) return {};
    return fail(Errc::unknown, "the revocation is in force on every host that answers, but {}", doubt);
  });
}

bool is_server(const Identity& holder) {
  return holder.role == Role::host || holder.role == Role::bank || holder.role == Role::etcd;
}

std::string target_of(const Revocation& revocation) {
  return fmt::format("/v1/revocations?holder={}&issued_until_ns={}&keep={}", url_escape(revocation.holder),
                     revocation.issued_until_ns, url_escape(revocation.kept));
}

Result<std::string> revoke_target(const Options& options) {
  const Result<Identity> holder = parse_holder(options.holder);
  if (!holder) return pass_on(holder);
  const Result<Identity> kept = options.keep.empty() ? *holder : read_identity(options.keep);
  if (!kept) return fail(Errc::invalid, "{}", kept.error().message);
  if (kept->holder() != holder->holder())
    return fail(Errc::invalid, "{} is a certificate of {}", options.keep, kept->holder());
  if (is_server(*holder) && options.keep.empty() && !options.cut_off) {
    return fail(Errc::conflict,
                "the hosts would stop talking to {}. Give it a new certificate and name that with --keep, or "
                "add --cut-off",
                options.holder);
  }
  // This machine's clock, since it is the likeliest to have issued the certificates and to issue the next.
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  return target_of({options.holder, now.count(), kept->serial});
}

// Gives the hosts that are down, once all the others refuse the certificates. One that other hosts cannot
// reach may still serve clients, so it is down only if it does not answer here either. It is told directly.
Result<std::set<std::string>> await_hosts(const Cli& cli, ApiClient& api, const std::string& target,
                                          const Json& revocation, const WaitOptions& wait) {
  const auto hosts = EveryHost::find(cli, api);
  if (!hosts) return pass_on(hosts);
  std::set<std::string>& down = (*hosts)->down;
  std::set<std::string> unsure = (*hosts)->up;
  unsure.insert(down.begin(), down.end());
  const Time spread_at = steady_now() + kSpreading;
  std::optional<Time> all_know_at;
  bool stored = false;
  const auto look = [&]() -> Pending {
    for (const std::string& host : unsure) {
      (*hosts)->ask(host, "/revocations", 2s, [&, host](const Result<std::string>& body) {
        const Result<Json> known = body.and_then(parse_json);
        if (known) down.erase(host);
        if (known ? std::ranges::count(known->at("revocations"), revocation) > 0 : down.contains(host)) {
          unsure.erase(host);
        } else if (known && steady_now() > spread_at) {
          (*hosts)->post(host, target, 5s);
        }
      });
    }
    if (const Result<> answered = (*hosts)->wait(); !answered) return pass_on(answered);
    if (!unsure.empty()) return "not yet in force on " + some_of(unsure);
    all_know_at = all_know_at.value_or(steady_now());
    if (down.size() == 1 && !stored) {
      const Result<bool> found = is_stored(**hosts);
      if (!found) return pass_on(found);
      stored = *found;
      if (stored) all_know_at = steady_now();
    }
    if (down.empty() && steady_now() < spread_at && calls_other_servers(revocation.at("holder")))
      return "waiting for etcd and the bank to learn of it";
    if (down.empty() || steady_now() > *all_know_at + kRevocationsTrusted) return kDone;
    return fmt::format("waiting until {} can no longer go by an older list", some_of(down));
  };
  return wait_for(wait, look)
      .and_then([&] { return check_silent(down, stored); })
      .and_then([&] {
        const std::string holder = revocation.at("holder");
        return calls_other_servers(holder) ? check_other_servers(**hosts, revocation) : Result<>();
      })
      .map([&] { return down; });
}

Result<> revoke(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<std::string> target = revoke_target(options);
  Result<Json> revocation = target.and_then([&](const std::string& path) { return api.json("POST", path); });
  if (!revocation) return pass_on(revocation);
  if (options.wait.no_wait) {
    cli.print(*revocation, options.holder + ": recorded\n");
    return {};
  }
  return await_hosts(cli, api, *target, *revocation, options.wait)
      .map([&](const std::set<std::string>& down) {
        (*revocation)["hosts_down"] = down;
        std::string text = fmt::format("Every certificate issued to {} so far is revoked{}\n", options.holder,
                                       options.keep.empty() ? "" : ", except " + options.keep);
        if (!down.empty())
          text +=
              fmt::format("These hosts do not answer, and learn of it when they return: {}\n", some_of(down));
        cli.print(*revocation, text);
      });
}

Result<> list(const Cli& cli, ApiClient& api) {
  return api.get("/v1/hosts/-/revocations").map([&](const Json& listed) {
    std::vector<std::vector<std::string>> rows{{"HOLDER", "ISSUED UNTIL", "EXCEPT SERIAL"}};
    for (const Json& each : listed.at("revocations"))
      rows.push_back({word(each.at("holder")), time_text(each.at("issued_until_ns")), word(each.at("keep"))});
    cli.print(listed, table(rows));
  });
}

}  // namespace

Result<> restore_revocations(const Cli& cli, ApiClient& api, const std::string& lines) {
  const std::set<Revocation> all = host::revocations_in(lines);
  if (all.empty()) return {};
  const Result<Json> listed = api.get("/v1/hosts/-/revocations");
  KEEL_TRY(listed);
  std::string present_lines;
  for (const Json& each : listed->at("revocations")) present_lines += to_text(each) + '\n';
  const std::set<Revocation> present = host::revocations_in(present_lines);
  std::set<Revocation> missing;
  // This cluster may have a server of that name, whose certificate only an operator can vouch for.
  std::set<std::string> servers;
  for (const Revocation& revocation : host::lacking(all, present)) {
    const auto settles_it = [&](const Revocation& own) {
      return own.holder == revocation.holder && own.issued_until_ns >= revocation.issued_until_ns;
    };
    if (!parse_holder(revocation.holder).map(is_server).value_or(false)) {
      missing.insert(revocation);
    } else if (std::ranges::none_of(present, settles_it)) {
      servers.insert(revocation.holder);
    }
  }
  if (!servers.empty()) {
    return fail(
        Errc::conflict,
        "the backups' cluster had revoked certificates of {}. Run `keel cert revoke` for each, with --keep "
        "for a certificate that it has here and that is safe, or else --cut-off. Then repeat this command",
        printable(fmt::to_string(fmt::join(servers, ", "))));
  }
  if (missing.empty()) return {};
  std::string target;
  for (const Revocation& revocation : missing) {
    target = target_of(revocation) + "&restored=1";
    if (const Result<Json> made = api.json("POST", target); !made)
      return reword(made.error(), "the backups' revocation of {} failed: {}", printable(revocation.holder),
                    made.error().message);
  }
  // Hosts pass on all that they know, so one that has the last has the others too.
  KEEL_TRY(await_hosts(cli, api, target, host::json_of(*missing.rbegin()), {}));
  fmt::print(stderr, "keel: revocations that the backups had are in force again: {}\n", missing.size());
  return {};
}

void add_revoke_commands(Cli& cli, CLI::App& cert) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(cert, "revoke", "Refuse every certificate that a holder has been issued so far",
                       [&cli, options](ApiClient& api) { return revoke(cli, api, *options); });
  command.add_option("HOLDER", options->holder, "A role and a name, such as client:branch-7")->required();
  command.add_option("--keep", options->keep, "A certificate of that holder which stays valid")
      ->type_name("FILE");
  command.add_flag("--cut-off", options->cut_off, "Revoke a server's certificates, although it has no other");
  options->wait.add_to(command);
  cli.api_command(cert, "revoked", "List the revocations", [&cli](ApiClient& api) { return list(cli, api); });
}

}  // namespace keel::cli
