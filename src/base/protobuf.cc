#include "base/protobuf.h"

#include <google/protobuf/io/coded_stream.h>

namespace keel::protobuf {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr size_t kLongestHead = 16;  // A tag and a 64-bit varint.
constexpr int kTypeBits = 3;
constexpr size_t kCheaperToCopy = 2 * KiB;

using Head = std::array<uint8_t, kLongestHead>;

std::string_view text_of(const Head& head, const uint8_t* end) {
  return {reinterpret_cast<const char*>(head.data()), static_cast<size_t>(end - head.data())};
}

bool read_value(CodedInputStream& in, Field& field) {
  uint32_t narrow = 0;
  switch (field.type) {
    case WireType::varint:
    case WireType::bytes:
      return in.ReadVarint64(&field.value);
    case WireType::fixed64:
      return in.ReadLittleEndian64(&field.value);
    case WireType::fixed32:
      return in.ReadLittleEndian32(&narrow);  // No type is written so.
  }
  return false;
}

}  // namespace

// The library sees only the head, because its streams end at 2 GiB and a checkpoint need not.
std::optional<Field> take_field(std::string_view& rest) {
  CodedInputStream in(reinterpret_cast<const uint8_t*>(rest.data()),
                      static_cast<int>(std::min(rest.size(), kLongestHead)));
  const uint32_t tag = in.ReadTagNoLastTag();
  Field field{tag >> kTypeBits, static_cast<WireType>(tag % (1 << kTypeBits))};
  if (field.number == 0 || !read_value(in, field)) return std::nullopt;
  rest.remove_prefix(in.CurrentPosition());
  if (field.type != WireType::bytes) return field;
  if (field.value > rest.size()) return std::nullopt;
  field.bytes = rest.substr(0, field.value);
  rest.remove_prefix(field.value);
  return field;
}

void Writer::put_head(int number, WireType type, uint64_t value) {
  Head head;
  uint8_t* end =
      CodedOutputStream::WriteTagToArray(number << kTypeBits | static_cast<int>(type), head.data());
  end = type == WireType::fixed64 ? CodedOutputStream::WriteLittleEndian64ToArray(value, end)
                                  : CodedOutputStream::WriteVarint64ToArray(value, end);
  out_ += text_of(head, end);
}

// Of the message that has been written from `start` on. One byte was left for it.
void Writer::set_length(size_t start) {
  const auto inside = std::ranges::lower_bound(attachments_, start, {}, &Attachment::at);
  size_t length = out_.size() - start;
  for (auto each = inside; each != attachments_.end(); ++each) length += each->bytes.size();
  Head head;
  const std::string_view text = text_of(head, CodedOutputStream::WriteVarint64ToArray(length, head.data()));
  out_[start - 1] = text[0];
  if (text.size() == 1) return;
  out_.insert(start, text.substr(1));
  for (auto each = inside; each != attachments_.end(); ++each) each->at += text.size() - 1;
}

void Writer::attach(const Bytes& bytes) {
  if (bytes.size() > kCheaperToCopy) return attachments_.push_back({out_.size(), bytes});
  out_ += bytes.view();
}

std::vector<Bytes> Writer::pieces() && {
  const Bytes own(std::move(out_));
  std::vector<Bytes> pieces;
  pieces.reserve(2 * attachments_.size() + 1);
  size_t done = 0;
  for (auto& [at, bytes] : attachments_) {
    if (at > done) pieces.push_back(own.slice(done, at - done));
    pieces.push_back(std::move(bytes));
    done = at;
  }
  if (done < own.size()) pieces.push_back(own.slice(done));
  return pieces;
}

std::string Writer::flat() && {
  if (attachments_.empty()) return std::move(out_);
  std::string all;
  for (const Bytes& piece : std::move(*this).pieces()) all += piece.view();
  return all;
}

}  // namespace keel::protobuf
