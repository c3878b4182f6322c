// A RuleChange is stored by itself, and as part of a release.
#pragma once

#include "protocol/releases/rule_changes.h"
#include "protocol/wire/wire_schema.h"

namespace keel {

KEEL_FIELDS(RuleChange, (1, from), (2, to));

}  // namespace keel
