// The scenarios of the native guest, which must print the same and end the same way in a VM as on Linux.
#pragma once

#include <cerrno>
#include <cstdint>
#include <initializer_list>
#include <utility>

// Each file adds its own, with an object at namespace scope. A scenario gets the number after its name.
struct Scenarios {
  Scenarios(std::initializer_list<std::pair<const char*, void (*)(uint64_t)>> added);
};

// The errno value of a call that has just failed, or else 0.
inline int error_of(int64_t result) { return result == -1 ? errno : 0; }
inline int error_of(void* result) { return error_of(reinterpret_cast<int64_t>(result)); }

// Prints a line with the expression and its value, or -errno if that is -1.
#define SHOW(expression) show(#expression, (expression))
void show(const char* expression, int64_t value);

// These ask the kernel, and so take no signal. The second writes the mask of signals to bytes 8 to 15.
bool can_read(const char* page);
bool can_write(char* page);

extern bool in_vm;
extern char** given_arguments;

// Tells the test to move the VM, and then to send it a request.
void ask_for_move();
// Waits for that request in a device call, using nothing but general registers. On Linux it returns at once.
void wait_for_move();

// Makes device calls that give the runner some work. On Linux it does nothing.
void write_some_blocks();

inline void rest() {
  ask_for_move();
  wait_for_move();
}
