#include "web/nmos_node/kept_file.h"

#include <spdlog/spdlog.h>

namespace fabric::nmos_node {

KeptFile::KeptFile(Io& io, NodeFile file, const char* contents)
    : io_(io), file_(std::move(file)), contents_(contents), wanted_(file_.text) {}

void KeptFile::keep(std::string text) {
  wanted_ = std::move(text);
  write_if_due();
}

void KeptFile::write_if_due() {
  if (!file_.write || wanted_ == file_.text || std::exchange(writing_, true)) return;
  file_.text = wanted_;
  io_.aside(
      [file = file_, contents = contents_] {
        try {
          file.write(file.text);
        } catch (const std::exception& error) {
          spdlog::error("cannot keep a copy of the {}: {}", contents, error.what());
        }
      },
      [this](LocalTime) {
        writing_ = false;
        write_if_due();
      });
}

}  // namespace fabric::nmos_node
