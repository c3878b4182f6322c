#include "cli/terminal.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/nowide/utf/utf.hpp>
#include <cstdio>

namespace keel::cli {
namespace {

ssize_t write_printable(void* real, const char* data, size_t size) {
  const std::string text = printable({data, size});
  auto* stream = static_cast<FILE*>(real);
  const bool written =
      std::fwrite(text.data(), 1, text.size(), stream) == text.size() && std::fflush(stream) == 0;
  return written ? static_cast<ssize_t>(size) : 0;
}

// fmt throws if it cannot write, and a lost message must not change what a command does or its exit code.
ssize_t write_message(void* real, const char* data, size_t size) {
  write_printable(real, data, size);
  return static_cast<ssize_t>(size);
}

FILE* guarded(FILE* real, cookie_write_function_t* writer) {
  FILE* stream = fopencookie(real, "w", {.write = writer});
  // A buffer could end in the middle of a character.
  std::setvbuf(stream, nullptr, _IONBF, 0);
  return stream;
}

}  // namespace

std::string printable(std::string_view text) {
  namespace utf = boost::nowide::utf;
  std::string out;
  while (!text.empty()) {
    const char* next = text.data();
    const utf::code_point point = utf::utf_traits<char>::decode(next, text.data() + text.size());
    const bool valid = utf::is_valid_codepoint(point);
    const std::string_view character = text.substr(0, valid ? next - text.data() : 1);
    if (!valid || (point < ' ' && point != '\n' && point != '\t')) {
      out += fmt::format("\\x{:02x}", static_cast<uint8_t>(character[0]));
    } else if (point >= 0x7f && point <= 0x9f) {
      out += fmt::format("\\u{:04x}", point);  // JSON's strings can hold these bare.
    } else {
      out += character;
    }
    text.remove_prefix(character.size());
  }
  return out;
}

// glibc documents that these two may be assigned.
void guard_terminal() {
  stderr = guarded(stderr, write_message);
  if (isatty(STDOUT_FILENO) != 0) stdout = guarded(stdout, write_printable);
}

bool output_is_lost() { return std::fflush(stdout) != 0 || std::ferror(stdout) != 0; }

}  // namespace keel::cli
