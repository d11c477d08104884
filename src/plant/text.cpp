#include "plant/text.h"

#include <iconv.h>
#include <utf8proc.h>

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <cstdlib>
#include <memory>

namespace fabric {
namespace {

const std::uint8_t* unsigned_bytes(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

// Negative if it is not UTF-8.
std::ptrdiff_t utf8_characters(std::string_view bytes) {
  return utf8proc_decompose(unsigned_bytes(bytes), std::ssize(bytes), nullptr, 0, {});
}

// A rule, because the libraries that guess misread short UTF-8 sheets (journal/sheet-text.md).
const char* encoding_of(std::string_view bytes) {
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) return "UTF-16";
  if (bytes.size() >= 2 && (bytes[0] == 0) != (bytes[1] == 0)) return bytes[0] == 0 ? "UTF-16BE" : "UTF-16LE";
  return utf8_characters(bytes) >= 0 ? "UTF-8" : "CP1252";
}

// Up to where a string or comment may begin or end. An apostrophe within a word is neither.
std::string_view first_piece(std::string_view bytes) {
  constexpr std::string_view kEnds = "\n#\"'";
  const auto is_letter = [&](std::size_t at) {
    return at < bytes.size() && std::isalpha(unsigned_bytes(bytes)[at]) != 0;
  };
  std::size_t end = bytes.find_first_of(kEnds);
  while (is_letter(end - 1) && is_letter(end + 1) && bytes[end] == '\'')
    end = bytes.find_first_of(kEnds, end + 1);
  return bytes.substr(0, end);
}

std::string mapped(std::string_view text, int options) {
  std::uint8_t* result = nullptr;
  const auto size =
      utf8proc_map(unsigned_bytes(text), std::ssize(text), &result, static_cast<utf8proc_option_t>(options));
  const std::unique_ptr<void, decltype(&std::free)> release(result, std::free);
  return size < 0 ? std::string(text) : std::string(result, result + size);
}

}  // namespace

std::optional<std::string> decode_text(std::string_view bytes) {
  iconv_t opened = iconv_open("UTF-8", encoding_of(bytes));
  if (reinterpret_cast<std::intptr_t>(opened) == -1) return std::nullopt;
  const std::unique_ptr<void, decltype(&iconv_close)> converter(opened, iconv_close);
  std::string text(3 * bytes.size(), '\0');  // the euro sign grows from one byte to three
  char* in = const_cast<char*>(bytes.data());
  char* out = text.data();
  std::size_t unread = bytes.size();
  std::size_t room = text.size();
  iconv(converter.get(), &in, &unread, &out, &room);
  text.resize(text.size() - room);
  if (unread > 0 || text.find('\0') != std::string::npos) return std::nullopt;
  return text;
}

bool mixes_encodings(std::string_view bytes) {
  if (std::string_view(encoding_of(bytes)) != "CP1252") return false;
  while (!bytes.empty()) {
    const std::string_view piece = first_piece(bytes);
    if (const auto count = utf8_characters(piece); count > 0 && count < std::ssize(piece)) return true;
    bytes.remove_prefix(std::min(piece.size() + 1, bytes.size()));
  }
  return false;
}

std::string fold_name(std::string_view name) {
  if (std::ranges::any_of(name, [](unsigned char c) { return c > 0x7F; }))
    return mapped(name, UTF8PROC_CASEFOLD | UTF8PROC_COMPOSE);
  std::string folded(name);  // ASCII needs no tables, and is twenty times as quick without
  for (char& c : folded) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return folded;
}

std::string in_ascii(std::string_view text) {
  std::string plain = mapped(text, UTF8PROC_STRIPMARK | UTF8PROC_COMPOSE);
  std::erase_if(plain, [](unsigned char c) { return c >> 6U == 2; });  // all but a character's first byte
  std::ranges::replace_if(
      plain, [](unsigned char c) { return c < ' ' || c > '~'; }, '?');
  return plain;
}

}  // namespace fabric
