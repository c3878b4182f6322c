#include "kernel/threads.h"

#include "kernel/calls.h"
#include "kernel/clocks.h"
#include "kernel/futex.h"

namespace keel::kernel {
namespace {

using vm::KernelCall;
using vm::Stop;

// An interrupt costs about 10 us under a hypervisor, so this loses 1% while several threads compute.
constexpr int64_t kTurn = 1'000'000;
// Requests that take turns all end late, and at once. So then a thread that has just woken may finish its
// own.
constexpr int64_t kTurnInBacklog = 3 * kTurn;
// Processes that need the same pages would otherwise spend their turns on taking them from each other.
constexpr int64_t kTimeForPage = 100'000;
constexpr int64_t kLongestTurn = 10 * kTurn;
// As in Linux, timers may be this late, so that near ones share an interrupt.
constexpr int64_t kTimerSlack = 50'000;

std::map<int, std::unique_ptr<Thread>> threads;
boost::intrusive::list<Thread, SizeNotKept> ready;
Thread* current = nullptr;
int last_id = 0;
int64_t turn_ends = 0;
int64_t timers_ended = 0;
int64_t timers_lead = 0;  // How much longer than the threads they have lately run.
int64_t timers_rest_until = 0;

uint8_t kernel_wants = vm::kNoInput;
void (*input_watcher)() = nullptr;
WaitQueue event_arrived;  // For threads in keel_wait.
uint8_t threads_want = vm::kNoInput;

uint8_t wants_events() { return kernel_wants | threads_want; }
uint8_t wants_input() { return wants_events() | (packet_watcher != nullptr ? vm::kPackets : vm::kNoInput); }

void on_input() {
  if (packet_watcher != nullptr && call_runner(KernelCall::has_input, vm::kPackets) == 1) {
    packet_watcher();
    if (call_runner(KernelCall::has_input, wants_events()) == 0) return;
  }
  threads_want = vm::kNoInput;
  event_arrived.wake();
  if (input_watcher != nullptr) input_watcher();
}

int64_t next_timer() {
  const int64_t deadline = Timer::next_deadline();
  if (deadline == kNever) return kNever;
  return std::max(deadline + kTimerSlack, deadline > 0 ? timers_rest_until : 0);
}

// Timers can fall due faster than they are served, so once they are a turn ahead the threads get one. Shorter
// rests would each end with an interrupt, and a request sets several timers that are due at once.
// Those that are set to 0 never rest. They finish what a system call has begun, such as telling the host that
// a caller has left, and the program's next call must not overtake that.
void run_timers(int64_t time) {
  if (time < Timer::next_deadline()) return;
  if (time < timers_rest_until) return Timer::run_due(0);
  Timer::run_due(time);
  const int64_t lead_left = std::max<int64_t>(timers_lead - (time - timers_ended), 0);
  timers_ended = now();
  timers_lead = std::min(lead_left + (timers_ended - time), kTurn);
  if (timers_lead == kTurn) timers_rest_until = timers_ended + kTurn;
}

void stop_watching(Thread& thread) {
  thread.first_watch.unlink();
  thread.more_watches.clear();
}

// False if the thread is blocked, or has exited.
bool try_call(Thread& thread) {
  vm::Registers& registers = thread.turn.registers;
  const vm::SystemCall call = vm::SystemCall::in(registers);
  // Handlers see the registers as they will be after the call, which matters to clone and sigreturn.
  registers.rip += vm::kSystemCallSize;
  const int64_t result = dispatch(call);
  // sigreturn gives back whatever the interrupted code had in that register.
  const bool ordinary = call.number != SYS_rt_sigreturn;
  if (ordinary && result == kBlocked) {
    registers.rip -= vm::kSystemCallSize;
    thread.state = Thread::State::blocked;
    return false;
  }
  if (ordinary && result == kRestartIfAsked && next_handler_restarts(thread)) {
    registers.rip -= vm::kSystemCallSize;
  } else {
    registers.rax = ordinary && result == kRestartIfAsked ? -EINTR : result;
  }
  if (result != -EINTR) restore_mask(thread);
  thread.in_call = false;
  stop_watching(thread);
  thread.call.deadline.reset();
  thread.call.done = thread.call.messages = 0;
  thread.call.files.clear();
  return thread.state == Thread::State::ready;
}

void on_fault(Thread& thread) {
  Memory* memory = thread.process->memory.get();
  if (thread.turn.signal != SIGSEGV || memory == nullptr ||
      !memory->bring_in(thread.turn.address, 1, PROT_WRITE))
    return raise_fault(thread);
  const int64_t time = now();
  turn_ends = std::clamp(turn_ends, time, time + kLongestTurn) + kTimeForPage;
}

// False if the thread is blocked, or has exited.
bool run_once(Thread& thread) {
  thread.turn.limits = {.deadline = std::min(next_timer(), ready.empty() ? kNever : turn_ends),
                        .stop_for_input = packets_end_turns ? wants_input() : wants_events(),
                        .may_wait = ready.empty()};
  switch (static_cast<Stop>(call_runner(KernelCall::run_thread, &thread.turn))) {
    case Stop::deadline:
      break;
    case Stop::input:
      on_input();
      break;
    case Stop::pieces:
      piece_watcher();
      break;
    case Stop::stood_still:
      standstills().wake();
      break;
    case Stop::system_call:
      thread.in_call = true;
      break;
    case Stop::waiting:
      threads_want |= static_cast<uint32_t>(thread.turn.registers.rdi) == KEEL_CALL_WAIT_FOR_OUTCOME
                          ? vm::kOutcomes
                          : vm::kAnyEvent;
      wake_on(event_arrived);
      thread.timer.set(static_cast<int64_t>(thread.turn.registers.rdx));
      thread.state = Thread::State::blocked;
      return false;
    case Stop::fault:
      on_fault(thread);
  }
  return thread.state == Thread::State::ready;
}

void give_turn(Thread& thread) {
  current = &thread;
  enter_process(*thread.process);
  stop_watching(thread);
  thread.timer.set(kNever);
  int64_t time = now();
  turn_ends = time + (thread.in_call && has_backlog() ? kTurnInBacklog : kTurn);
  bool goes_on = !end_if_doomed(thread) && (!thread.in_call || try_call(thread));
  while (goes_on && !end_if_doomed(thread)) {
    if (!ready.empty() && time >= turn_ends) return ready.push_back(thread);
    deliver_signals(thread);
    goes_on = thread.state == Thread::State::ready && run_once(thread);
    const int64_t before = std::exchange(time, now());
    thread.cpu_time += time - before;
    thread.process->cpu_time += time - before;
    goes_on = goes_on && (!thread.in_call || try_call(thread));
    if (goes_on) run_timers(time);
  }
  if (thread.state == Thread::State::exited) remove_thread(thread);
}

}  // namespace

Thread::Thread(int id, ProcessPointer process)
    : id(id), process(std::move(process)), timer([this] { wake(*this); }) {
  call.files.reserve(1);  // For the one that it waits for.
}

Thread& current_thread() { return *current; }

const std::map<int, std::unique_ptr<Thread>>& all_threads() { return threads; }

Thread* find_thread(int id) {
  const auto found = threads.find(id);
  return found == threads.end() ? nullptr : found->second.get();
}

Thread& add_thread(ProcessPointer process) {
  constexpr int kMostId = 4'000'000;  // A futex has 30 bits for one, and Linux stops near here.
  do {
    last_id = last_id == kMostId ? kFirstProcessId + 1 : last_id + 1;
  } while (threads.contains(last_id) || (current != nullptr && find_process(last_id) != nullptr));
  Thread& thread =
      *threads.emplace(last_id, std::make_unique<Thread>(last_id, std::move(process))).first->second;
  ++thread.process->thread_count;
  ready.push_back(thread);
  if (current == nullptr) current = &thread;
  return thread;
}

void remove_thread(Thread& thread) {
  stop_futex_wait(thread);
  --thread.process->thread_count;
  thread.state = Thread::State::exited;  // The files that it closes must not wake it.
  const auto removed = threads.extract(thread.id);
  if (current == &thread) current = threads.begin()->second.get();
}

void become_first_thread() {
  auto entry = threads.extract(current->id);
  entry.key() = current->id = current->process->id;
  threads.insert(std::move(entry));
}

void wake(Thread& thread) {
  if (thread.state != Thread::State::blocked) return;
  thread.state = Thread::State::ready;
  ready.push_back(thread);
}

void yield_turn() { turn_ends = 0; }

void watch_inputs(uint8_t kinds, void (*look)()) {
  kernel_wants = kinds;
  input_watcher = look;
}

bool has_ready_thread() { return !ready.empty() || current->state == Thread::State::ready; }

void run_threads() {
  for (;;) {
    run_timers(now());
    if (ready.empty()) before_idling();
    if (!ready.empty()) {
      Thread& next = ready.front();
      ready.pop_front();
      give_turn(next);
      continue;
    }
    timers_rest_until = 0;  // No thread needs the time, and to sleep would end the epoch.
    idle_watcher();
    const int64_t news = call_runner(KernelCall::idle, next_timer(), wants_input());
    if (news == vm::kStoodStill) {
      standstills().wake();
    } else if (news != 0) {
      news == vm::kHasPieces ? piece_watcher() : on_input();
    }
  }
}

}  // namespace keel::kernel
