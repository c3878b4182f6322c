#include "cli/image/defaults.h"

#include <fmt/ranges.h>

#include "cli/image/package.h"
#include "client/sha256.h"
#include "protocol/program/image_variables.h"

namespace keel::cli::image {
namespace {

// VMs keep these, so neither this nor the form of a setting may change.
std::string hash_of(const Json& setting) { return sha256(to_text(setting)).substr(0, 12); }

Json variable(const std::string& name, const Json& value) { return Json::array({"env", name, value}); }
Json port(uint16_t number) { return Json::array({"http", number}); }
Json command(const Json& name, const Json& argv) { return Json::array({"command", name, argv}); }

Json command_of(const VmSpec& spec) { return command(spec.program_name, argv_parameter(spec.arguments)); }

}  // namespace

Defaults::Defaults(const Json& running, VmSpec& spec) : running_(running), spec_(spec) {}

bool Defaults::was_images(const Json& setting) const {
  return field<std::string>(field<Json>(running_, "env"), kImageDefaultsVariable).find(hash_of(setting)) !=
         std::string::npos;
}

Json Defaults::take_variables(const Json& variables) {
  Json all = field(running_, "env", Json::object());
  Json changes = Json::object();
  for (const auto& [name, value] : all.items()) {
    if (was_images(variable(name, value))) changes[name] = nullptr;
  }
  const auto secrets = field<std::set<std::string>>(running_, "secrets");
  for (const auto& [name, value] : variables.items()) {
    const bool is_kept = secrets.contains(name) || (all.contains(name) && !changes.contains(name));
    if (is_kept || spec_.environment.contains(name) || spec_.secrets.contains(name)) continue;
    changes[name] = value;
    taken_.insert(hash_of(variable(name, value)));
  }
  changes.update(spec_.environment);
  spec_.environment = std::move(changes);
  all.merge_patch(spec_.environment);
  return all;
}

std::optional<std::string> Defaults::own_user() const {
  Json ids = field(running_, "env", Json::object()).value(kUserVariable, Json());
  if (was_images(variable(kUserVariable, ids))) ids = nullptr;
  ids = spec_.environment.value(kUserVariable, ids);
  return ids.is_string() ? std::optional(ids.get<std::string>()) : std::nullopt;
}

std::optional<std::string> Defaults::old_home() const {
  const Json home = field(running_, "env", Json::object()).value("HOME", Json());
  return was_images(variable("HOME", home)) ? std::optional(home.get<std::string>()) : std::nullopt;
}

void Defaults::take_port(const std::function<uint16_t()>& exposed) {
  if (spec_.http_port || (!running_.empty() && !was_images(port(field<uint16_t>(running_, "http"))))) return;
  const bool has_kind = !spec_.declarations.kind.value_or(field<std::string>(running_, "kind")).empty();
  spec_.http_port = has_kind ? 0 : exposed();  // Jobs and workers have no port.
  taken_.insert(hash_of(port(*spec_.http_port)));
}

bool Defaults::displaces_command() const {
  if (running_.empty()) return false;
  const Json present = command(field<Json>(running_, "name"), field<Json>(running_, "argv"));
  return !was_images(present) && present != command_of(spec_);
}

void Defaults::take_command() { taken_.insert(hash_of(command_of(spec_))); }

void Defaults::record() {
  spec_.environment[kImageDefaultsVariable] = fmt::to_string(fmt::join(taken_, ","));
}

}  // namespace keel::cli::image
