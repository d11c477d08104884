#include "web/console/files.h"

#include <fmt/format.h>

#include <algorithm>

// Defines `name` as a file's text, ending with a zero byte.
#define EMBED(name, path)                                                             \
  asm(".pushsection .rodata\n" #name ": .incbin \"" path "\"\n.byte 0\n.popsection"); \
  extern "C" const char name[]  // NOLINT(bugprone-macro-parentheses)

EMBED(fabric_console_page, PAGES "/index.html");
EMBED(fabric_console_icon, PAGES "/icon.svg");
EMBED(fabric_console_script, BUNDLE "/console.js");
EMBED(fabric_console_styles, BUNDLE "/console.css");

namespace fabric::console {
namespace {

struct File {
  std::string_view path;
  const char* type;
  const char* text;
};

const File kFiles[] = {{"/", "text/html; charset=utf-8", fabric_console_page},
                       {"/icon.svg", "image/svg+xml", fabric_console_icon},
                       {"/console.js", "text/javascript; charset=utf-8", fabric_console_script},
                       {"/console.css", "text/css; charset=utf-8", fabric_console_styles}};

// Trusted types with no policy make the browser refuse every way of turning text into markup.
std::string policy(const std::vector<std::string>& origins) {
  return fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self' {}; "
      "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; "
      "trusted-types 'none'",
      fmt::join(origins, " "));
}

}  // namespace

web::Handler with_files(const std::vector<std::string>& origins, web::Handler next) {
  const web::Headers headers{{"content-security-policy", policy(origins)},
                             {"x-content-type-options", "nosniff"},
                             {"referrer-policy", "same-origin"},
                             {"cache-control", "no-cache"}};
  return [headers, next = std::move(next)](web::Request request, web::Reply reply) {
    const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
    const File* file = std::ranges::find(kFiles, path, &File::path);
    if (request.method != "GET" || file == std::end(kFiles))
      return next(std::move(request), std::move(reply));
    reply(web::Ready{{.body = file->text, .content_type = file->type, .headers = headers}});
  };
}

}  // namespace fabric::console
