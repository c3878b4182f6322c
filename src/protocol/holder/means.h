// The parts of a primary with which a restart or a delete does its work.
#pragma once

#include "protocol/holder/installer.h"

namespace keel {

class Calls;
class Console;

struct Means : Installer::Parts {
  Installer& installer;
  const Calls& calls;
  Console& console;
  // As if the guest had just cut that epoch, or ended so.
  std::function<void(Epoch)> take_epoch;
  std::function<void(GuestExit)> record_exit;
};

}  // namespace keel
