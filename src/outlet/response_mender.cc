#include "outlet/response_mender.h"

#include <algorithm>
#include <charconv>

#include "net/http2_link.h"
#include "protocol/calls/call_text.h"
#include "protocol/limits.h"

namespace keel {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

void append_printable(std::string& out, std::string_view text) {
  if (is_field_value(text)) return void(out += text);
  for (const char c : text) out += is_field_value({&c, 1}) ? c : ' ';
}

bool is_chunked(std::string_view codings) {
  return is_same_name(without_blanks(codings.substr(codings.rfind(',') + 1)), "chunked");
}

}  // namespace

void ResponseMender::add(std::string_view bytes, std::string& out) {
  while (!bytes.empty() && part_ != Part::rest) {
    if (part_ == Part::chunk) {
      const std::string_view piece = bytes.substr(0, chunk_left_);
      out += piece;
      bytes.remove_prefix(piece.size());
      chunk_left_ -= piece.size();
      if (chunk_left_ == 0) part_ = Part::chunk_end;
      continue;
    }
    const bool is_whole = bytes.find('\n') != std::string_view::npos;
    line_ += take_until(bytes, '\n');
    if (line_.size() > limits::kCallHead) {
      out += line_;
      part_ = Part::rest;
    } else if (is_whole) {
      mend(std::string_view(line_).substr(0, line_.size() - (line_.ends_with('\r') ? 1 : 0)), out);
    } else {
      return;
    }
    line_.clear();
  }
  out += bytes;
}

void ResponseMender::mend(std::string_view line, std::string& out) {
  switch (part_) {
    case Part::status:
      return mend_status(line, out);
    case Part::chunk_size:
      return mend_chunk_size(line, out);
    case Part::chunk_end:
      part_ = Part::chunk_size;
      break;
    case Part::fields:
      if (!line.empty()) return mend_field(line, out);
      part_ = is_interim_ ? Part::status : is_chunked(coding_) ? Part::chunk_size : Part::rest;
      break;
    default:
      if (!line.empty()) return mend_field(line, out);
      part_ = Part::rest;
  }
  out.append(line).append(kLineEnd);
}

void ResponseMender::mend_status(std::string_view line, std::string& out) {
  if (line.empty()) return;
  out.append(take_until(line, ' ')) += ' ';
  line = without_blanks(line);
  const std::string_view status = take_until(line, ' ');
  append_printable(out.append(status) += ' ', line);
  out += kLineEnd;
  is_interim_ = status.starts_with('1');
  length_.clear();
  coding_.clear();
  part_ = Part::fields;
}

void ResponseMender::mend_field(std::string_view line, std::string& out) {
  const size_t colon = line.find(':');
  // The parser joins a folded line, and refuses one that is no field.
  if (line.front() == ' ' || line.front() == '\t' || colon == std::string_view::npos) {
    append_printable(out, line);
    out += kLineEnd;
    return;
  }
  const std::string_view name = without_blanks(line.substr(0, colon));
  const std::string_view value = without_blanks(line.substr(colon + 1));
  const bool is_length = is_same_name(name, "Content-Length");
  if (is_length || is_same_name(name, "Transfer-Encoding")) {
    if (std::exchange(is_length ? length_ : coding_, value) == value && !value.empty()) return;
    out.append(name).append(": ").append(value);
  } else {
    append_printable(out.append(name).append(": "), value);
  }
  out += kLineEnd;
}

void ResponseMender::mend_chunk_size(std::string_view line, std::string& out) {
  line = without_blanks(line);
  const auto [end, error] = std::from_chars(line.begin(), line.end(), chunk_left_, 16);
  part_ = error != std::errc{} ? Part::rest : chunk_left_ == 0 ? Part::trailers : Part::chunk;
  out.append(line).append(kLineEnd);
}

}  // namespace keel
