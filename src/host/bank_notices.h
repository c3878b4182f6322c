// Tells the banks that trust the cluster's authority which of their callers are revoked.
#pragma once

#include "client/json.h"
#include "host/services.h"

namespace keel::host {

// Gives the addresses at which a keel-bank answers that is too old to heed revocations. On the core thread.
void ask_for_old_banks(const Services& services, Duration patience, const std::function<void(Json)>& done);

// For the core thread.
class BankNotices {
 public:
  explicit BankNotices(const Services& services);

  // Call it whenever the list grows.
  void send();

 private:
  struct Bank {
    Address address;
    std::string told;
    Time told_at = kLongAgo;
    bool telling = false;
  };

  void tick();

  const Services& services_;
  std::vector<Bank> banks_;
  std::string lines_;
  Timer timer_;
};

}  // namespace keel::host
