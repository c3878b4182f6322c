#include "cli/apply/record.h"

#include <random>

#include "cli/apply/vm_json.h"
#include "cli/poll.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "protocol/limits.h"
#include "protocol/records/record.h"
#include "protocol/wire/reasons.h"

namespace keel::cli {

using enum RolloutRecord::State;

NLOHMANN_JSON_SERIALIZE_ENUM(RolloutRecord::State,
                             {{rolling, "rolling"}, {committed, "committed"}, {aborting, "aborting"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tightening, before, during, vms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RolloutRecord, state, digest, vms, failure, revision, driver,
                                                others, tightenings)

namespace {

constexpr const char* kTarget = "/v1/rollouts";
constexpr size_t kLongestFailure = 2 * KiB;

struct Rollouts {
  std::vector<RolloutRecord> all;
  uint64_t last_revision = 0;
  std::string as_of;

  RolloutRecord* driven_by(const std::string& driver) {
    const auto found = std::ranges::find(all, driver, &RolloutRecord::driver);
    return found == all.end() ? nullptr : &*found;
  }

  void take_from_others(const Names& vms) {
    for (RolloutRecord& record : all)
      std::erase_if(record.others, [&](const std::string& vm) { return vms.contains(vm); });
    std::erase_if(all,
                  [](const RolloutRecord& record) { return record.vms.empty() && record.others.empty(); });
  }
};

Result<Rollouts> read_stored(ApiClient& api) {
  return api.get(kTarget).map([](const Json& stored) {
    return Rollouts{stored.at("rollouts"), stored.at("last_revision"), word(stored.at("as_of"))};
  });
}

// A VM hears of a revision only after the record has it, or as the record goes. So if one has heard of a
// later one, that was cut short or the lease store's files have been put back, and the record is void. The
// VMs' marks show whether its rollout had ended.
Result<Rollouts> read_valid(ApiClient& api) {
  Result<Rollouts> rollouts = read_stored(api);
  if (!rollouts || std::ranges::all_of(rollouts->all, &Names::empty, &RolloutRecord::vms)) return rollouts;
  const Result<Json> listing = select_vms(api, "name=*");
  if (!listing) return pass_on(listing);
  return read_stored(api).map([&](Rollouts later) {
    for (const Json& vm : listing->at("vms")) {
      std::erase_if(later.all, [&](const RolloutRecord& record) {
        return fence_of(vm) > record.revision && record.vms.contains(vm.at("name"));
      });
    }
    return later;
  });
}

// `change` runs again after a conflict or a lost answer, and may then find its own work.
Result<> change_rollouts(Crew& crew, const std::function<Result<>(Rollouts&)>& change) {
  const auto attempt = [&](ApiClient& api) -> Result<> {
    Result<Rollouts> stored = read_valid(api);
    if (!stored) return pass_on(stored);
    Rollouts& rollouts = *stored;
    if (Result<> changed = change(rollouts); !changed) return changed;
    std::string body = to_text({{"last_revision", rollouts.last_revision}, {"rollouts", rollouts.all}});
    if (body.size() > limits::kRollouts)
      return fail(Errc::conflict, "too many VMs would be in rollouts at once. Split the file");
    const std::string target = fmt::format("{}?as_of={}", kTarget, rollouts.as_of);
    return api.call({.method = "PUT", .target = target, .body = std::move(body)})
        .map([](const HttpResponse&) {});
  };
  return crew.run("recording the rollout", 1, [&](ApiClient& api, size_t) {
    return attempt(api).map_error([](Error error) {
      if (error.is(reason::kRolloutsChanged) || (may_pass(error) && !error.is(reason::kOvertaken)))
        error.code = Errc::unavailable;
      return error;
    });
  });
}

std::string draw_driver() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace

bool RolloutRecord::overlaps(const Names& names) const {
  return std::ranges::any_of(vms, [&](const std::string& vm) { return names.contains(vm); });
}

bool RolloutRecord::concerns(const Names& names) const {
  return overlaps(names) ||
         std::ranges::any_of(others, [&](const std::string& vm) { return names.contains(vm); });
}

Result<std::vector<RolloutRecord>> read_rollouts(ApiClient& api) {
  return read_valid(api).map([](Rollouts stored) { return std::move(stored.all); });
}

Result<std::vector<RolloutRecord>> read_rollouts(Crew& crew) {
  std::vector<RolloutRecord> all;
  const auto read = [&](ApiClient& api, size_t) -> Result<> {
    return read_rollouts(api).map([&](std::vector<RolloutRecord> found) { all = std::move(found); });
  };
  return crew.run("reading the rollouts", 1, read).map([&] { return std::move(all); });
}

Result<> take_from_others(Crew& crew, const Names& vms) {
  return change_rollouts(crew, [&](Rollouts& rollouts) {
    rollouts.take_from_others(vms);
    return Result<>();
  });
}

tl::unexpected<Error> overtaken() {
  return fail(Errc::unknown, reason::kOvertaken, "another `keel apply` has taken over the rollout");
}

tl::unexpected<Error> in_other_rollout(const Names& vms) {
  return fail(
      Errc::conflict, reason::kOtherRollout,
      "an unfinished rollout of another file has {}. Apply that file again to finish it, or take it back "
      "with `keel apply --abort`",
      some_of(vms));
}

Result<> Claim::announce() {
  KEEL_ASSERT(record_.state == committed && record_.vms.empty());
  record_.driver = draw_driver();
  return change_rollouts(crew_, [this](Rollouts& rollouts) {
    if (rollouts.driven_by(record_.driver) == nullptr) rollouts.all.push_back(record_);
    return Result<>();
  });
}

Result<> Claim::take(uint64_t fence, Claim* announced) {
  record_.driver = draw_driver();
  bool wrote = false;
  const auto change = [&](Rollouts& rollouts) -> Result<> {
    if (rollouts.driven_by(record_.driver) != nullptr) return {};
    if (announced != nullptr) {
      const auto is_whole = [&its = announced->record_](const RolloutRecord& each) {
        return each.driver == its.driver && each.others == its.others;
      };
      if (std::erase_if(rollouts.all, is_whole) == 0) return overtaken();
    }
    // A lost write may have landed, and a whole other rollout have followed it.
    took_over_ = took_over_ || wrote;
    const Names wanted = record_.vms;
    for (const RolloutRecord& other : rollouts.all) {
      if (!other.overlaps(wanted)) continue;
      if (other.digest != record_.digest) return in_other_rollout(other.vms);
      if (other.state != rolling && other.state != record_.state) return overtaken();
      record_.vms.insert(other.vms.begin(), other.vms.end());
      add_to(record_.tightenings, other.tightenings);
      took_over_ = true;
    }
    std::erase_if(rollouts.all, [&](const RolloutRecord& other) { return other.overlaps(wanted); });
    rollouts.take_from_others(record_.vms);
    rollouts.take_from_others(record_.others);
    record_.revision = rollouts.last_revision = std::max(rollouts.last_revision, fence) + 1;
    rollouts.all.push_back(record_);
    wrote = true;
    return {};
  };
  return change_rollouts(crew_, change).map([&] {
    if (announced != nullptr) announced->gave_way_ = true;
    may_have_marks_ = took_over_ && !record_.vms.empty();
    crew_.act_for_rollout(record_.driver);
    crew_.look_after(record_.vms);
  });
}

Result<> Claim::enter(RolloutRecord::State state, const std::string& failure) {
  KEEL_ASSERT(record_.state == rolling && state != rolling);
  return change_rollouts(crew_, [&](Rollouts& rollouts) -> Result<> {
    RolloutRecord* mine = rollouts.driven_by(record_.driver);
    if (mine == nullptr) return overtaken();
    if (mine->state != state) {
      mine->state = state;
      mine->failure = failure.substr(0, kLongestFailure);
      mine->revision = ++rollouts.last_revision;
    }
    record_ = *mine;
    return {};
  });
}

Result<> Claim::unmark() {
  KEEL_ASSERT(record_.state != rolling);
  // The label of 0.4.0 goes first, since the VM's own mark hides it.
  const auto unmark_one = [this](ApiClient& api, const std::string& vm) {
    Result<> done =
        change_labels(api, vm, {{kRolloutLabel, nullptr}}).and_then([&] { return tell(api, vm, "&base="); });
    // Another command has closed it as well, and the next rollout has begun.
    return !done && done.error().is(reason::kOvertaken) && record_.state == committed ? Result<>() : done;
  };
  return for_each_vm("finishing", unmark_one).map([this] { may_have_marks_ = false; });
}

Result<> Claim::erase() {
  if (gave_way_) return {};
  // One that is not committed would be in the next file's way, if the lease store's files were put back. One
  // VM can show that it is void. If that is silent, the record must go all the same.
  for (const std::string& vm : record_.state == committed ? Names() : record_.vms) {
    const Result<Json> told =
        crew_.api().json("POST", fmt::format("{}/rollout?revision={}", vm_target(vm), record_.revision + 1));
    if (told || told.error().code != Errc::not_found) break;
  }
  return change_rollouts(crew_, [this](Rollouts& rollouts) {
    std::erase_if(rollouts.all, [this](const RolloutRecord& each) { return each.driver == record_.driver; });
    return Result<>();
  });
}

Result<> Claim::for_each_vm(std::string_view doing,
                            const std::function<Result<>(ApiClient&, const std::string&)>& job) {
  const std::vector<std::string> vms(record_.vms.begin(), record_.vms.end());
  return crew_.run(doing, vms.size(), [&](ApiClient& api, size_t index) {
    const Result<> done = job(api, vms[index]);
    return !done && done.error().code == Errc::not_found ? Result<>() : for_the_crew(vms[index], done);
  });
}

Result<> Claim::mark(ApiClient& api, const std::string& vm, const Mark& mark) const {
  return tell(api, vm, "&base=" + mark.text());
}

// A restart that is in the way has a time limit in each phase, so this wait needs none.
Result<> Claim::tell(ApiClient& api, const std::string& vm, const std::string& query) const {
  const std::string target = fmt::format("{}/rollout?revision={}{}", vm_target(vm), record_.revision, query);
  Result<Json> told;
  poll_until({.pause = 100ms}, [&] {
    told = api.json("POST", target);
    return told || !told.error().is(reason::kAlreadyRestarting);
  });
  return told.map([](const Json&) {});
}

bool may_pass(const Error& error) {
  return !needs_operator(error) &&
         (error.code == Errc::unknown || error.code == Errc::unavailable || error.code == Errc::busy ||
          error.is(reason::kAlreadyRestarting) || error.is(reason::kOvertaken));
}

bool needs_operator(const Error& error) {
  return error.is(reason::kNeedsStart) || error.is(reason::kAwaitsStart) ||
         error.is(reason::kJobUnfinished) || error.is(reason::kOldKernel) || error.is(reason::kUndeclared) ||
         error.is(reason::kStray) || error.is(reason::kHeld);
}

Result<> for_the_crew(const std::string& vm, const Result<>& result) {
  if (result) return result;
  Error error = result.error();
  if (error.is(reason::kOvertaken)) return overtaken();
  if (may_pass(error)) error.code = Errc::unavailable;
  return reword(error, "{}: {}", vm, printable(error.message));
}

}  // namespace keel::cli
