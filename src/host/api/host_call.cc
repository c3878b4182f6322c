#include "host/api/host_call.h"

#include "client/errors.h"

namespace keel::host {

void call_host(const Services& services, const HostRecord& host, HttpCall call, Callback<std::string> done) {
  auto answered = [&services, done = std::move(done)](Result<HttpResponse> response) {
    services.on_core([done, checked = std::move(response).and_then(check_response)]() mutable {
      done(std::move(checked).map([](HttpResponse ok) { return std::move(ok.body); }));
    });
  };
  const Result<Address> address = parse_address(host.api_address);
  if (!address) return answered(pass_on(address));
  run_soon(services.errands,
           [&services, to = *address, call = std::move(call), answered = std::move(answered)] {
             services.errand_http.send(to, call, answered);
           });
}

}  // namespace keel::host
