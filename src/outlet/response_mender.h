// Puts a response of HTTP/1.1 into the strict form that the parser takes. Real servers and firewalls bend
// that form, and a payment's outcome must not be lost over it. What could be read in two ways is left to
// fail.
#pragma once

#include <string>

namespace keel {

class ResponseMender {
 public:
  // Appends to `out`, but holds back a line until it is whole, or too long for any head.
  void add(std::string_view bytes, std::string& out);
  std::string_view held() const { return line_; }

 private:
  enum class Part : uint8_t { status, fields, chunk_size, chunk, chunk_end, trailers, rest };

  void mend(std::string_view line, std::string& out);
  void mend_status(std::string_view line, std::string& out);
  void mend_field(std::string_view line, std::string& out);
  void mend_chunk_size(std::string_view line, std::string& out);

  Part part_ = Part::status;
  std::string line_;
  bool is_interim_ = false;
  std::string length_;  // The values of the two fields that frame a body.
  std::string coding_;
  uint64_t chunk_left_ = 0;
};

}  // namespace keel
