#include "load/load_guest.h"
#include "load/service.h"
#include "load/vm_devices.h"
#include "protocol/program/http_guest.h"

int main() {
  if (const char* port = std::getenv(keel::http_guest::kPortVariable))
    keel::load::serve(std::strtoul(port, nullptr, 10));
  static keel_event event;
  keel::load::VmDevices devices;
  keel::load::LoadGuest guest(devices);
  for (;;) {
    const int type = keel_wait_until(&event, guest.wake_at());
    const std::string_view data(event.data, event.size);
    if (type == KEEL_REQUEST) {
      guest.on_request(event.ticket, data);
    } else if (type == KEEL_OUTCOME) {
      const bool found = event.swapped == 0 && event.found != 0;
      guest.on_outcome({event.number, event.swapped != 0, found ? std::optional(data) : std::nullopt});
    } else {
      guest.work();
    }
  }
}
