// A program in the API: the parameters that come with one, and how one is shown.
#pragma once

#include "host/api/environment.h"
#include "host/api/root_program.h"
#include "protocol/ports/program.h"
#include "protocol/wire/status.h"

namespace keel::host {

using Arguments = std::vector<std::string>;

// From `args` or `argv`. Nothing if the request has neither.
Result<std::optional<Arguments>> read_arguments(const Exchange& exchange);
// Loads the body, which for a VM with files is a root. Only a new VM has a new disk. For the worker.
Result<NewProgram> read_program(const Exchange& exchange, const OutletNames& http_outlets,
                                Arguments arguments, uint32_t memory_pages,
                                const Environment& old_environment,
                                std::optional<uint32_t> new_disk_pages = {}, const RootHistory& history = {});

Json program_json(const ProgramStatus& status);

}  // namespace keel::host
