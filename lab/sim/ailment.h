// Faults that leave a host alive, and that nobody repairs.
#pragma once

#include "sim/world/world.h"

namespace keel::sim {

// Gives the host one, of any severity from harmless to total, and describes it. World::heal ends it.
std::string afflict(World& world, Host& victim);

}  // namespace keel::sim
