#include "protocol/holder/program_trial.h"

#include "protocol/calls/call_text.h"
#include "protocol/network/batch.h"
#include "protocol/network/filter.h"
#include "protocol/network/guest_notes.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/submission.h"

namespace keel {
namespace {

constexpr Duration kRunnerPatience = 5s;
constexpr Duration kProbePatience = 5s;
constexpr Duration kBetweenHealthChecks = 200ms;
constexpr size_t kLastWords = 1 * KiB;
constexpr Pace kFreePace{.epochs = UINT64_MAX, .bytes = UINT64_MAX, .epoch_bytes = 1 * MiB};

std::string_view last_words_of(std::string_view console) {
  return console.substr(console.size() - std::min(console.size(), kLastWords));
}

// A kernel also tells of its program's end, which is no use of the network.
bool reaches_out(const Bytes& batch) {
  namespace notes = network::guest_notes;
  for (std::string_view rest = batch.view(); const auto record = network::take_record(rest);) {
    if (notes::read<notes::Lookup>(*record) || network::read_departure(*record)) return true;
  }
  return false;
}

}  // namespace

std::string why_not_up(const Program& program, GuestExit exit) {
  if (exit == GuestExit{} && http_guest::port_in(program.environment) == 0) return "";
  return to_string(exit) + " before it was up";
}

std::string why_not_up(const Program& program, Duration waited) {
  return fmt::format("did not listen on port {} within {:g} s", http_guest::port_in(program.environment),
                     std::chrono::duration<double>(waited).count());
}

std::string with_last_words(const std::string& why, std::string_view console) {
  return console.empty() ? why : fmt::format("{}. Its console ends:\n{}", why, last_words_of(console));
}

bool has_run_for(const Machine& machine, Duration time, Duration passed, Duration own_time_before) {
  if (passed < time) return false;
  const std::optional<Duration> own = machine.own_time();
  return !own || *own - own_time_before >= time;
}

ProgramTrial::ProgramTrial(Context& context, MachineStart start, const NewProgram& program, Secrets secrets,
                           std::function<void()> wake, Commit commit)
    : machines_(context.ports.machines),
      start_(std::move(start)),
      program_(program),
      has_port_(http_guest::port_in(program.program.environment) != 0),
      health_path_(variable_in(program.program.environment, http_guest::kHealthVariable)),
      secrets_(std::move(secrets)),
      wake_(std::move(wake)),
      commit_(std::move(commit)) {
  KEEL_ASSERT_VM(program.files || !commit_);
  start_.on_epoch = [this](Epoch epoch) { on_epoch(std::move(epoch)); };
  start_.on_failure = [this](Error error) { decide_and_wake(tl::unexpected(std::move(error))); };
  start_.on_started = [this] {
    run_.started = true;
    run_.waiting_since.reset();
  };
  start_.report_up = true;
  start_.trial = program.files ? program.files->image : program.image;
  if (program.files) start_.sizes.memory_pages = program.files->memory_pages;
  // Outcomes come in order, and it gets none of the old program's.
  for (SwapNumbers& outlet : start_.outlets) {
    if (has_port_ && !commit_) outlet.oldest_open = outlet.next;
  }
  launch();
}

void ProgramTrial::launch() {
  run_ = {};
  run_.awaits_files = program_.files.has_value();
  machine_ = machines_.start(start_);
  if (address_ != 0) tell_address();
}

void ProgramTrial::let_dial(network::Ipv4 address) {
  address_ = address;
  tell_address();
}

void ProgramTrial::tell_address() {
  std::string batch;
  network::add_record(batch,
                      network::guest_notes::bytes_of(network::guest_notes::Resumed{.address = address_}));
  machine_->deliver_packets(Bytes(std::move(batch)));
}

std::optional<ProgramTrial::Verdict> ProgramTrial::advance(Duration leased, Time lease_deadline,
                                                           const Room& room) {
  if (verdict_) return verdict_;
  if (std::exchange(run_.lease, lease_deadline) != lease_deadline) machine_->lease_until(lease_deadline);
  const Pace pace = commit_ ? Pace{run_.epochs + room.epochs, run_.bytes + std::max<int64_t>(room.bytes, 0),
                                   room.epoch_bytes}
                            : kFreePace;
  if (std::exchange(run_.pace, pace) != pace) machine_->pace(pace);

  if (!run_.launched_at) run_.launched_at = leased;
  const bool overdue = leased - *run_.launched_at > kFilesPatience;
  const bool at_files = run_.awaits_files || !run_.waiting_since;
  if (!run_.waiting_since) {
    run_.waiting_since = leased;
    run_.own_time_before = machine_->own_time().value_or(Duration{});
  }
  const Duration waited = leased - *run_.waiting_since;
  if (!run_.started) {
    if (waited > kRunnerPatience) decide(fail(Errc::io, "the runner does not start"));
  } else if (at_files) {
    if (overdue) decide(failure("never had its files"));
  } else if (run_.probed) {
    if (waited >= kProbePatience) decide(failure("did not answer the probe"));
  } else if (run_.unhealthy) {
    watch_health(waited);
  } else if (has_port_) {
    if (waited >= program_.start_within) decide(failure(why_not_up(program_.program, program_.start_within)));
  } else if (has_run_for(*machine_, program_.up_after, waited, run_.own_time_before)) {
    decide({});
  }
  return verdict_;
}

void ProgramTrial::on_epoch(Epoch epoch) {
  ++run_.epochs;
  run_.bytes += epoch.changes.size();
  // Before it is cut short, which could leave part of a secret.
  const std::string printed = secrets_.hide_next(run_.unfinished, epoch.console, epoch.exit.has_value());
  run_.last_words = std::string(last_words_of(run_.last_words + printed));
  if (const auto verdict = run_.probed ? judge_probe(epoch) : std::nullopt) return decide_and_wake(*verdict);
  if (const auto verdict = run_.unhealthy ? judge_health(epoch) : std::nullopt)
    return decide_and_wake(*verdict);
  if (address_ != 0 && !epoch.packets.empty() && reaches_out(epoch.packets)) return decide_and_wake({});
  if (epoch.exit) {
    const std::string why = run_.awaits_files ? to_string(*epoch.exit) + " before it was up"
                                              : why_not_up(program_.program, *epoch.exit);
    return decide_and_wake(why.empty() ? Verdict() : failure(why));
  }
  if (commit_) commit_(changes_to(Space::disk, epoch.changes.view()), printed);
  if (epoch.switching) run_.waiting_since.reset();
  if (run_.awaits_files && epoch.root_laid) {
    run_.awaits_files = false;
    run_.waiting_since.reset();
    if (commit_ || program_.up_after == Duration{}) return decide_and_wake({});
  }
  if (!run_.awaits_files && epoch.up) {
    if (!probes_ && !health_path_) return decide_and_wake({});
    if (probes_) {
      run_.probed = true;
      run_.waiting_since.reset();
    } else {
      run_.unhealthy = "it gave no answer";
    }
    ask(probes_ ? "/" : *health_path_);
  }
  if (commit_) return std::function{wake_}();
  for (const GuestSwap& swap : epoch.swaps) {
    if (has_port_ && swap.outlet < start_.outlets.size()) answer(swap);
  }
  for (const GuestCall& call : epoch.calls) {
    if (call.step != CallStep::made) continue;
    ++run_.swaps[call.outlet];
    run_.has_called = true;
    const Bytes response = error_response(CallError::not_sent, "this is a rehearsal, which makes no calls");
    machine_->deliver(in_pieces({.ticket = call.ticket, .piece = response}).front());
  }
}

void ProgramTrial::ask(const std::string& path) {
  const uint64_t number = ++run_.requests;
  run_.awaits_reply = true;
  machine_->deliver(GuestRequest{number, std::string(kCommonClient), number, http_guest::health_check(path)});
}

// Some servers listen before they have loaded their application, so a port shows little.
void ProgramTrial::watch_health(Duration waited) {
  if (waited >= program_.start_within) {
    return decide(failure(fmt::format("did not pass its health path within {:g} s: {}",
                                      to_ms(program_.start_within) / 1000, *run_.unhealthy)));
  }
  if (run_.awaits_reply || waited - run_.asked_after < kBetweenHealthChecks) return;
  run_.asked_after = waited;
  ask(*health_path_);
}

std::optional<ProgramTrial::Verdict> ProgramTrial::judge_health(const Epoch& epoch) {
  if (epoch.replies.empty()) return std::nullopt;
  const int status = http_guest::status_of(epoch.replies.back().body);
  // It may fail only for a bank that the rehearsal has kept from it. The real start will tell.
  if (status / 100 == 2 || run_.has_called) return Verdict();
  run_.awaits_reply = false;
  run_.unhealthy = fmt::format("it got {}", status);
  return std::nullopt;
}

// A good program may well lack this method or path, or say that it is not ready.
std::optional<ProgramTrial::Verdict> ProgramTrial::judge_probe(const Epoch& epoch) {
  if (epoch.exit)
    return fail(Errc::conflict, reason::kFailsProbe, "{}ended the program, which {}", kFailsProbe,
                to_string(*epoch.exit));
  if (epoch.replies.empty()) return std::nullopt;
  const std::string& reply = epoch.replies.front().body;
  const int status = http_guest::status_of(reply);
  if (status == 500 || (status == 502 && http_guest::is_by_keel(reply)))
    return fail(Errc::conflict, reason::kFailsProbe, "{}got {}", kFailsProbe, status);
  return Verdict();
}

void ProgramTrial::answer(const GuestSwap& swap) {
  const SwapId id{swap.outlet, start_.outlets[swap.outlet].next + run_.swaps[swap.outlet]++};
  machine_->deliver(
      Outcome{.number = id.pack(), .swapped = pretence_ == Pretence::all_made || !swap.expected});
}

tl::unexpected<Error> ProgramTrial::failure(const std::string& why) const {
  const char* pretended = run_.swaps.empty()
                              ? ""
                              : ", in a rehearsal that made up the outcomes of its swaps. If it "
                                "needs the real ones, skip the rehearsal with `--up-after 0`";
  return fail(Errc::conflict, "{}", with_last_words("the new program " + why + pretended, run_.last_words));
}

void ProgramTrial::decide(Verdict verdict) {
  machine_.reset();
  if (!verdict && lost_its_disk()) {
    verdict = fail(Errc::unavailable, "the rehearsal lost its copy of the disk");
  } else if (!verdict && !run_.swaps.empty() &&
             std::exchange(pretence_, Pretence::keys_absent) != Pretence::keys_absent) {
    return launch();
  }
  verdict_ = std::move(verdict);
}

void ProgramTrial::decide_and_wake(Verdict verdict) {
  decide(std::move(verdict));
  std::function{wake_}();
}

}  // namespace keel
