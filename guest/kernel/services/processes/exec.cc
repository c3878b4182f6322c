// Puts a program in the place of the current process's.
#include "kernel/exec.h"

#include "kernel/services/files/paths.h"
#include "kernel/services/processes/memory_calls.h"
#include "kernel/services/processes/process_memory.h"
#include "kernel/services/processes/program.h"
#include "kernel/threads.h"
#include "kernel/timers.h"
#include "protocol/program/image_variables.h"

namespace keel::kernel {
namespace {

using vm::address_of;
using vm::Executable;
using Strings = std::vector<std::string>;

constexpr uint64_t kFirstLoaderBase = address_of(vm::kEndOfReservations / 2);
// A program that starts beside others gets a slot of sparse addresses, so that their pages do not meet.
constexpr uint64_t kSlot = 2 * GiB;
constexpr uint64_t kRoomForLoaderAndStack = 256 * MiB;
constexpr size_t kLongestArgument = 128 * KiB;
constexpr int kFixed = MAP_PRIVATE | MAP_FIXED;

struct Addresses {
  uint64_t program;  // If it is position-independent.
  uint64_t loader;
  uint64_t stack_end;
};

void check(int64_t result) {
  if (result < 0) throw Failure{static_cast<int>(-result)};
}

uint64_t whole_pages(uint64_t size) { return address_of(vm::pages_for(size)); }

Addresses find_slot() {
  for (uint64_t slot = kFirstLoaderBase + kSlot; slot + kSlot <= address_of(vm::kEndOfReservations);
       slot += kSlot) {
    const vm::Region region = live_region_at(vm::page_of(slot));
    if (region.kind == vm::kUnmapped && region.pages.contains(vm::pages_of(slot, kSlot)))
      return {slot + vm::kPieBase, slot + kSlot - kRoomForLoaderAndStack, slot + kSlot};
  }
  throw Failure{ENOMEM};
}

Executable load(const ElfFile& elf, uint64_t base) {
  Executable executable = elf.placed_at(base);
  for (const Elf64_Phdr& segment : executable.segments) {
    const uint64_t before = segment.p_vaddr % kPageSize;
    const uint64_t start = segment.p_vaddr - before;
    const size_t from_file = segment.p_filesz == 0 ? 0 : before + segment.p_filesz;
    const size_t mapped = whole_pages(from_file);
    const size_t size = before + segment.p_memsz;
    const auto protection = static_cast<int>(vm::protection_of(segment));
    if (mapped > 0)
      check(map_pages(start, mapped, protection, kFixed, elf.file.get(), segment.p_offset - before));
    if (size > mapped) check(map_pages(start + mapped, size - mapped, protection, kFixed | MAP_ANONYMOUS));
    if (size > from_file && (protection & PROT_WRITE) != 0)
      std::ranges::fill(writable(start + from_file, mapped - from_file), 0);
  }
  return executable;
}

// The first stack has memory set aside, which to map it anew would give up.
void make_stack(uint64_t end, bool executable) {
  const int protection = PROT_READ | PROT_WRITE | (executable ? PROT_EXEC : 0);
  const size_t size = first_stack_pages().bytes();
  current_memory().stack_end = vm::page_of(end);
  if (!current_memory().is_alone())
    return check(map_pages(end - size, size, protection, kFixed | MAP_ANONYMOUS));
  start_paging();
  check(call_runner(vm::KernelCall::set_kind, end - size, size, protection));
}

// The process has no memory. Throws Failure.
void start(Program& program, Strings environment) {
  Process& process = current_process();
  process.memory = std::make_shared<ProcessMemory>();
  process.program_path = program.executable.path;
  const bool alone = current_memory().is_alone();
  const Addresses at =
      alone ? Addresses{vm::kPieBase, kFirstLoaderBase, address_of(vm::kEndOfPages)} : find_slot();
  if (program.executable.placed_at(at.program).end() > at.loader) throw Failure{ENOMEM};
  const Executable executable = load(program.executable, at.program);
  const uint64_t entry = program.loader ? load(*program.loader, at.loader).entry : executable.entry;
  make_stack(at.stack_end, executable.executable_stack);

  const auto& [user, group, more_groups] = process.identity;
  vm::StackContent content{std::move(program.arguments), std::move(environment)};
  content.auxiliary = {{AT_SYSINFO_EHDR, launch().vdso},
                       {AT_UID, user.real},
                       {AT_EUID, user.effective},
                       {AT_GID, group.real},
                       {AT_EGID, group.effective},
                       {AT_SECURE, user.real != user.effective || group.real != group.effective}};
  if (program.loader) content.auxiliary[AT_BASE] = at.loader;
  forward(SYS_getrandom, content.random.data(), content.random.size());
  const std::string stack = first_stack(at.stack_end, executable, content);
  const uint64_t pointer = at.stack_end - stack.size();
  std::ranges::copy(stack, writable(pointer, stack.size()).begin());
  current_thread().turn.registers = {.rsp = pointer, .rip = entry};

  const uint64_t heap = whole_pages(alone ? executable.end() : std::max(executable.end(), at.program));
  current_memory().heap = {heap, heap};
  if (process.is_first()) call_runner(vm::KernelCall::set_heap, heap, pointer);
}

void take_first_user() {
  const std::vector<uint32_t> ids = ids_in(launch().variable(kUserVariable).value_or(kRootsIds));
  if (ids.empty()) throw Failure{EINVAL};
  current_process().identity = {
      {ids[0], ids[0], ids[0]}, {ids[1], ids[1], ids[1]}, {ids.begin() + 2, ids.end()}};
}

void start_first() {
  const std::string& path = launch().arguments.at(0);
  try {
    open_root();
    Program program = find_program(path, launch().arguments, false);
    take_first_user();
    start(program, launch().environment);
  } catch (const CannotRun& refusal) {
    give_up_loading(refusal.path, refusal.why.empty() ? strerrordesc_np(refusal.error) : refusal.why,
                    refusal.error);
  } catch (const Failure& failure) {
    give_up_loading(path, strerrordesc_np(failure.error), failure.error);
  }
}

// As in Linux, arguments and variables may take a quarter of the stack.
Strings read_strings(User<uint64_t> list, size_t& room) try {
  Strings strings;
  for (; list && list.read() != 0; list = list[1]) {
    const size_t size =
        strings.emplace_back(user_string(list.read(), kLongestArgument)).size() + 1 + sizeof(uint64_t);
    if (size > room) throw Failure{E2BIG};
    room -= size;
  }
  return strings;
} catch (const Failure& failure) {
  throw Failure{failure.error == ENAMETOOLONG ? E2BIG : failure.error};
}

void take_ids_of(const struct stat& file) {
  Process& process = current_process();
  auto& [user, group, more_groups] = process.identity;
  if (!process.no_new_privileges) {
    if ((file.st_mode & S_ISUID) != 0) user.effective = file.st_uid;
    if ((file.st_mode & S_ISGID) != 0 && (file.st_mode & S_IXGRP) != 0) group.effective = file.st_gid;
  }
  user.saved = user.effective;
  group.saved = group.effective;
}

// The old program is gone, so nobody is left to take an error.
void fail_late(const std::string& path) {
  note("cannot run " + path + ": " + strerrordesc_np(ENOMEM));
  current_process().is_first() ? end_guest(SIGKILL) : end_process(SIGKILL);
}

int64_t sys_execve(uint64_t given_path, User<uint64_t> given_arguments,
                   User<uint64_t> given_environment) try {
  const std::string path(user_string(given_path));
  size_t room = first_stack_pages().bytes() / 4;
  Strings arguments = read_strings(given_arguments, room);
  Strings environment = read_strings(given_environment, room);
  if (arguments.empty()) arguments.emplace_back();
  // Without it, glibc may choose instructions that the VM's next host lacks.
  if (std::ranges::count(environment, vm::kBaselineCpu) == 0)
    environment.insert(environment.begin(), vm::kBaselineCpu);
  Program program = find_program(path, std::move(arguments), true);

  without_fail([&] {
    Process& process = current_process();
    process.is_cut_short = process.thread_count > 1;
    leave_program();
    become_first_thread();
    close_descriptors_for_exec();
    process.is_cut_short = false;
    reset_signals_for_exec();
    delete_created_timers();
    take_ids_of(program.executable.file->status());
    process.has_called_exec = true;
    process.program_serial = new_serial();
    auto& name = current_thread().name = {};
    path.copy(name.data(), name.size() - 1, path.rfind('/') + 1);
    try {
      start(program, std::move(environment));
    } catch (const Failure&) {
      fail_late(path);
    }
  });
  return 0;
} catch (const CannotRun& refusal) {
  return -refusal.error;
}

const AtStart kAtStart([] { load_first_program = start_first; });

const FileCalls kCalls{{SYS_execve, handler<sys_execve>}};

}  // namespace
}  // namespace keel::kernel
