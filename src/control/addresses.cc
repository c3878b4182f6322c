#include "control/addresses.h"

namespace keel {
namespace {

using network::AddressPlan;
using network::Ipv4;

constexpr int kTries = 100;  // Each conflict means that another command has got its address.

Result<NetworkView> view_of(const Entry& stored, const std::vector<Entry>& records) {
  Result<AddressPlan> plan = AddressPlan::decode(stored.value);
  if (!plan) return pass_on(plan);
  NetworkView view{std::move(*plan)};
  std::map<VmId, Ipv4> live;
  for (const Entry& entry : records) {
    Result<VmRecord> record = decode_record(entry);
    if (!record) return pass_on(record);
    if (record->goal.deleted) continue;
    live[record->id] = record->goal.network.address;
    if (record->goal.network != network::Rules{}) view.vms.push_back(std::move(*record));
  }
  view.plan.follow(live);
  return view;
}

}  // namespace

// In this order, because a VM has its record before the plan knows of it.
void Addresses::load(const Use& use) const {
  node_.leases().get(kAddressPlanKey, [&leases = node_.leases(), use](const Result<Entry>& stored) {
    if (!stored) return use({}, pass_on(stored));
    leases.list(std::string(kVmKeyPrefix),
                [stored = *stored, use](const Result<std::vector<Entry>>& records) {
                  use(stored, records ? view_of(stored, *records) : pass_on(records));
                });
  });
}

void Addresses::read(const Callback<NetworkView>& done) const {
  load([done](const Entry&, Result<NetworkView> view) { done(std::move(view)); });
}

void Addresses::change_plan(const Change& change, const Callback<NetworkView>& done, int tries) const {
  if (tries == 0) return done(fail(Errc::busy, "the plan of addresses keeps changing; try again"));
  load([*this, change, done, tries](const Entry& stored, Result<NetworkView> view) {
    if (!view) return done(view);
    if (const Result<> changed = change(view->plan); !changed) return done(pass_on(changed));
    const auto swapped = [*this, change, done, tries, view](const Result<Swapped>& result) {
      if (!result) return done(pass_on(result));
      result->done ? done(view) : change_plan(change, done, tries - 1);
    };
    node_.leases().swap(kAddressPlanKey, stored.revision, view->plan.encode(), swapped);
  });
}

void Addresses::set_prefix(network::Prefix prefix, std::optional<Ipv4> auto_from,
                           const Callback<NetworkView>& done, const Wanted& still_wanted) const {
  const auto change = [*this, prefix, auto_from, still_wanted](AddressPlan& plan) {
    return still_wanted()
        .and_then([&] { return plan.set_prefix(prefix, resolver_.cluster_addresses()); })
        .and_then([&] { return auto_from ? plan.resume_from(*auto_from, node_.era()) : Result<>(); });
  };
  change_plan(change, done, kTries);
}

Result<Ipv4> Addresses::choose(AddressPlan& plan, VmId vm, std::optional<Ipv4> wanted) const {
  if (!wanted && plan.prefix() && !plan.knows_all_used(node_.era())) {
    return fail(
        Errc::conflict,
        "the lease store was rebuilt, and may have forgotten which addresses were used: name one, or run "
        "`keel network set` with --auto-from");
  }
  return plan.give(vm, wanted, resolver_.cluster_addresses());
}

void Addresses::try_out(std::optional<Ipv4> wanted, const Callback<Ipv4>& done) const {
  read([*this, wanted, done](Result<NetworkView> view) {
    done(view ? choose(view->plan, {}, wanted) : pass_on(view));
  });
}

void Addresses::give(VmId vm, std::optional<Ipv4> wanted, const Callback<Ipv4>& done) const {
  const auto given = std::make_shared<Ipv4>();
  const auto change = [*this, vm, wanted, given](AddressPlan& plan) {
    return choose(plan, vm, wanted).map([&](Ipv4 address) { *given = address; });
  };
  change_plan(
      change,
      [given, done](const Result<NetworkView>& view) { done(view.map([&](const auto&) { return *given; })); },
      kTries);
}

}  // namespace keel
