#include "protocol/program/secrets.h"

#include <algorithm>
#include <ranges>

#include "base/protobuf.h"
#include "protocol/devices/releases.h"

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

Secrets::Secrets(const DeviceState& state, const Environment& more) : values_(retired_in(state)) {
  add_values(values_, more);
  if (state.program) add_values(values_, state.program->environment);
  if (const auto previous = releases_in(state).previous) add_values(values_, previous->program.environment);
  std::erase(values_, "");
  std::ranges::sort(values_);
  for (const std::string& value : values_) first_bytes_.set(static_cast<uint8_t>(value.front()));
  std::ranges::copy_if(values_, std::back_inserter(unquoted_), [&](const std::string& value) {
    return !state.extensions.contains(quotation_of(value));
  });
}

void Secrets::note_quoted(Journal& journal, std::string_view reply) {
  std::erase_if(unquoted_, [&](const std::string& value) {
    if (reply.find(value) == std::string_view::npos) return false;
    auto [kind, key] = quotation_of(value);
    journal.record(device::Extension{kind, std::move(key), protobuf::encode(QuotedSecret{true})});
    return true;
  });
}

// A value that begins the text also begins the last one that does not sort after it.
size_t Secrets::longest_at_start(std::string_view text) const {
  for (auto after = values_.end(); !text.empty();) {
    after = std::upper_bound(values_.begin(), after, text);
    if (after == values_.begin()) break;
    const std::string& value = *--after;
    if (text.starts_with(value)) return value.size();
    text = text.substr(0, std::ranges::mismatch(text, value).in1 - text.begin());
  }
  return 0;
}

bool Secrets::is_start_of_one(std::string_view text) const {
  const auto longer = std::upper_bound(values_.begin(), values_.end(), text);
  return longer != values_.end() && longer->starts_with(text);
}

std::string Secrets::hide(std::string_view text) const {
  Unfinished none;
  return hide_next(none, text, true);
}

std::string Secrets::hide_next(Unfinished& unfinished, std::string_view part, bool last) const {
  auto [joined, hidden_until] =
      std::exchange(unfinished, {});  // One may begin inside another, and reach past it.
  const std::string_view text = joined.empty() ? part : joined.append(part);
  std::string shown;
  size_t shown_until = 0;
  const auto show = [&, &hidden_until = hidden_until](size_t end) {
    const size_t start = std::max<size_t>(std::exchange(shown_until, end), hidden_until);
    if (start < end) shown += text.substr(start, end - start);
  };
  for (size_t at = 0; !values_.empty() && at < text.size(); ++at) {
    if (!first_bytes_[static_cast<uint8_t>(text[at])]) continue;
    if (!last && is_start_of_one(text.substr(at))) {
      show(at);
      unfinished = {std::string(text.substr(at)), std::max<size_t>(hidden_until, at) - at};
      return shown;
    }
    const size_t size = longest_at_start(text.substr(at));
    if (size == 0) continue;
    show(at);
    if (at >= hidden_until) shown.append(std::min(size, kAsterisks), '*');
    hidden_until = std::max<size_t>(hidden_until, at + size);
  }
  show(text.size());
  return shown;
}

std::set<std::string> Secrets::found_in(std::string_view text) const {
  std::set<std::string> found;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (const size_t size = longest_at_start(text)) found.emplace(text.substr(0, size));
  }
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
      if (name.first == extension::kDebt) quoted.merge(all.found_in(value));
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
