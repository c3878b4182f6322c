#include "host/https_services.h"

#include "config/outlet_digest.h"

namespace keel::host {

HttpsServices::Reading HttpsServices::read(const HostConfig& config) const {
  ByName loaded;
  Result<> result;
  for (const auto& [name, outlet] : config.http_outlets) {
    Result<HttpsService> service = HttpsService::load(outlet);
    if (service) service->outlet = name;
    // Where a certificate is all the proof, any outlet that shows it could get a token.
    for (const auto& [its_name, other] : config.http_outlets) {
      if (service && other.oauth && !other.oauth->secret_file && other.certificate == outlet.certificate)
        service->bar(*other.oauth);
    }
    if (!service) result = reword(service.error(), "outlet {}: {}", name, service.error().message);
    if (auto usable = service ? std::make_shared<const HttpsService>(std::move(*service)) : find(name))
      loaded[name] = std::move(usable);
  }
  OutletDigests digests;
  for (const auto& [name, service] : loaded) digests.push_back(digest_of(name, service->config));
  for (const auto& [name, callee] : config.vm_outlets) digests.push_back({name, digest_of(callee)});
  return {result, std::move(loaded), config.vm_outlets, std::move(digests)};
}

Result<> HttpsServices::take(Reading& reading) {
  if (!reading.services) return reading.result;
  const std::lock_guard lock(mutex_);
  services_.swap(*reading.services);
  callees_.swap(reading.callees);
  digests_.swap(reading.digests);
  return reading.result;
}

HttpsServices::Reading HttpsServices::read_again(const HostConfig& running) const {
  const Result<HostConfig> config = load_host_config(running.file);
  if (!config) return {pass_on(config)};
  for (const auto& [name, outlet] : running.outlets) {
    if (config->http_outlets.contains(name) || config->vm_outlets.contains(name))
      return {fail(Errc::invalid, "outlet {}: its kind cannot change", name)};
  }
  Reading reading = read(*config);
  if (reading.result &&
      !std::ranges::equal(std::views::keys(config->outlets), std::views::keys(running.outlets)))
    reading.result = fail(Errc::invalid,
                          "only HTTP outlets were read again: to add or remove another, restart the daemon");
  return reading;
}

std::shared_ptr<const HttpsService> HttpsServices::find(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = services_.find(name);
  return found == services_.end() ? nullptr : found->second;
}

HttpsServices::ByName HttpsServices::all() const {
  const std::lock_guard lock(mutex_);
  return services_;
}

std::string HttpsServices::callee_of(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = callees_.find(name);
  return found == callees_.end() ? "" : found->second.vm;
}

bool HttpsServices::callee_did_nothing(const std::string& name, uint32_t status) const {
  const std::lock_guard lock(mutex_);
  const auto found = callees_.find(name);
  return found != callees_.end() && std::ranges::count(found->second.no_effect_statuses, status) > 0;
}

std::vector<std::string> HttpsServices::repeatable_at_callee(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = callees_.find(name);
  return found == callees_.end() ? std::vector<std::string>() : found->second.repeatable;
}

OutletDigests HttpsServices::digests() const {
  const std::lock_guard lock(mutex_);
  return digests_;
}

OutletNames HttpsServices::names() const {
  const std::lock_guard lock(mutex_);
  OutletNames names;
  for (const auto& [name, service] : services_) names.push_back(name);
  for (const auto& [name, callee] : callees_) names.push_back(name);
  return names;
}

}  // namespace keel::host
