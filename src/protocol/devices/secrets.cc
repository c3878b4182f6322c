#include "protocol/devices/secrets.h"

#include <algorithm>
#include <ranges>

#include "base/protobuf.h"
#include "protocol/devices/debt_list.h"
#include "protocol/releases/releases.h"

namespace keel {

struct RetiredSecrets {
  std::vector<std::string> values;
};
struct QuotedSecret {
  bool quoted = false;
};
KEEL_FIELDS(RetiredSecrets, (1, values));
KEEL_FIELDS(QuotedSecret, (1, quoted));

namespace {

using Values = std::vector<std::string>;

constexpr size_t kAsterisks = 8;
constexpr size_t kMostRetiredBytes = 128 * KiB;

// A program may end as it prints one. But a whole text can also end with a few of its bytes by chance.
size_t least_hidden_start(bool is_cut) { return is_cut ? 1 : 16; }

void add_values(Values& values, const Environment& environment) {
  for (auto& [name, value] : secrets_in(environment)) values.push_back(std::move(value));
}

Values retired_in(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kRetiredSecrets, ""});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<RetiredSecrets>(Bytes(std::string(found->second)))
      .value_or(RetiredSecrets{})
      .values;
}

std::pair<uint32_t, std::string> quotation_of(const std::string& value) {
  return {extension::kQuotedSecret, to_hex(hash64(value))};
}

}  // namespace

std::map<std::string, std::string> secrets_in(const Environment& environment) {
  std::map<std::string, std::string> secrets;
  const std::string names = variable_in(environment, kSecretsVariable).value_or("");
  for (const auto name : std::views::split(names, ',')) secrets[{name.begin(), name.end()}];
  for (const std::string& text : environment) {
    const size_t equals = text.find('=');
    if (const auto secret = secrets.find(text.substr(0, equals)); secret != secrets.end())
      secret->second = text.substr(equals + 1);
  }
  return secrets;
}

Secrets::Secrets(const DeviceState& state, const Environment& more) {
  Values values = retired_in(state);
  add_values(values, more);
  if (state.program) add_values(values, state.program->environment);
  if (const auto previous = releases_in(state).previous) add_values(values, previous->program.environment);
  search_ = TextSearch(std::move(values));
  for (const std::string& value : search_.values())
    quoted_.push_back(state.extensions.contains(quotation_of(value)));
}

void Secrets::note_quoted(Journal& journal, std::string_view reply) {
  search_.scan(reply, [&](size_t place, size_t) {
    if (quoted_[place]) return;
    quoted_[place] = true;
    auto [kind, key] = quotation_of(search_.values()[place]);
    journal.record(device::Extension{kind, std::move(key), protobuf::encode(QuotedSecret{true})});
  });
}

std::string Secrets::hide(std::string_view text) const {
  Unfinished none;
  return hide_part(none, text, End::whole);
}

std::string Secrets::hide_in_cut(std::string_view text) const {
  Unfinished none;
  return hide_part(none, text, End::cut);
}

std::string Secrets::hide_next(Unfinished& unfinished, std::string_view part, bool last) const {
  return hide_part(unfinished, part, last ? End::whole : End::goes_on);
}

std::string Secrets::hide_part(Unfinished& unfinished, std::string_view part, End end) const {
  Unfinished before = std::exchange(unfinished, {});
  const std::string_view text = before.text.empty() ? part : before.text.append(part);
  // From where to where. One may begin inside another and reach past it, but none lies within another.
  std::vector<std::pair<size_t, size_t>> spans;
  const auto add = [&](size_t from, size_t to) {
    while (!spans.empty() && spans.back().first >= from) spans.pop_back();
    spans.emplace_back(from, to);
  };
  const size_t tail =
      search_.scan(text, [&](size_t place, size_t to) { add(to - search_.values()[place].size(), to); }).size;
  const size_t decided = text.size() - (end == End::goes_on ? tail : 0);
  if (end != End::goes_on && tail >= least_hidden_start(end == End::cut))
    add(text.size() - tail, text.size());

  std::string shown;
  size_t done = before.hidden;
  for (const auto& [from, to] : spans) {
    if (from >= decided) break;
    if (from >= done)
      shown.append(text.substr(done, from - done)).append(std::min(to - from, kAsterisks), '*');
    done = std::max(done, to);
  }
  if (done < decided) shown += text.substr(done, decided - done);
  if (decided < text.size())
    unfinished = {std::string(text.substr(decided)), std::max(done, decided) - decided};
  return shown;
}

std::set<std::string> Secrets::found_in(std::string_view text, bool is_cut) const {
  std::set<size_t> places;
  const TextSearch::Tail tail = search_.scan(text, [&](size_t place, size_t) { places.insert(place); });
  std::set<std::string> found;
  for (const size_t place : places) found.insert(search_.values()[place]);
  if (tail.size >= least_hidden_start(is_cut)) found.emplace(tail.value);
  return found;
}

std::optional<device::Extension> retire_secrets(const DeviceState& state) {
  const Values before = retired_in(state);
  RetiredSecrets retired;
  if (state.program) add_values(retired.values, state.program->environment);
  if (!before.empty()) {
    const Secrets all(state);
    std::set<std::string> quoted =
        all.found_in(state.console + std::string(state.replies.save().records.view()));
    state.awaited.each_reply([&](const RequestKey&, const Replies::Reply& reply) {
      if (reply.text) quoted.merge(all.found_in(*reply.text));
    });
    for (const auto& [name, value] : state.extensions) {
      if (name.first == extension::kCall || name.first == extension::kCallRequest)
        quoted.merge(all.found_in(value));
    }
    for (const Debt& debt : debts_in(state, extension::kDebt)) {
      quoted.merge(all.found_in(debt.key, debt.has_cut_key()));
      quoted.merge(all.found_in(debt.value, debt.has_cut_value()));
    }
    for (const auto& [outlet, stream] : state.streams) {
      for (const SwapRequest& swap : stream.swaps) {
        quoted.merge(all.found_in(swap.key));
        quoted.merge(all.found_in(swap.value));
      }
    }
    for (const std::string& value : before) {
      if (state.extensions.contains(quotation_of(value))) quoted.insert(value);
    }
    for (const std::string& value : retired.values) quoted.erase(value);
    retired.values.insert(retired.values.end(), quoted.begin(), quoted.end());
  }
  size_t bytes = 0;
  std::erase_if(retired.values,
                [&](const std::string& value) { return (bytes += value.size()) > kMostRetiredBytes; });
  if (retired.values == before) return std::nullopt;
  return device::Extension{extension::kRetiredSecrets, "",
                           retired.values.empty() ? "" : protobuf::encode(retired)};
}

}  // namespace keel
