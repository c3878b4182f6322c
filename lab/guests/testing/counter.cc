// Answers each request with how many it has had. It makes no swap, so no external service can tell that it
// has gone back: only its clients can, by getting one number twice.
#include <keel/guest.h>

#include <string>

int main() {
  static keel_event event;
  for (uint64_t count = 0;;) {
    if (keel_wait(&event, KEEL_FOREVER) != KEEL_REQUEST) continue;
    const std::string text = std::to_string(++count);
    keel_reply(event.ticket, text.data(), text.size());
  }
}
