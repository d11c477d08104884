#include "web/nmos_node/kept_file.h"

#include <spdlog/spdlog.h>

namespace fabric::nmos_node {

constexpr Nanos kWriteAgain = 200ms;

KeptFile::KeptFile(Io& io, NodeFile file, const char* contents)
    : io_(io), file_(std::move(file)), contents_(contents), wanted_(file_.text) {}

void KeptFile::keep(std::string text, Done done) {
  wanted_ = std::move(text);
  if (done) waiting_.push_back(std::move(done));
  write_if_due();
}

void KeptFile::poll(LocalTime now) {
  if (failed_at_ && abs(now - *failed_at_) >= kWriteAgain) write_if_due();
}

void KeptFile::write_if_due() {
  if (writing_ || !wanted_) return;
  if (wanted_ == file_.text) {
    for (const Done& done : std::exchange(waiting_, {})) done("");
    return;
  }
  writing_ = true;
  const auto failure = std::make_shared<std::string>();
  io_.aside(
      [write = file_.write, text = *wanted_, failure] {
        try {
          write(text);
        } catch (const std::exception& error) {
          *failure = error.what();
        }
      },
      [this, text = *wanted_, failure, waiting = std::exchange(waiting_, {})](LocalTime now) {
        conclude(now, text, *failure);
        for (const Done& done : waiting) done(*failure);
      });
}

void KeptFile::conclude(LocalTime now, std::string text, const std::string& failure) {
  writing_ = false;
  if (failure.empty()) {
    if (std::exchange(failed_at_, std::nullopt)) spdlog::info("the {} are on disk again", contents_);
    file_.text = std::move(text);
  } else {
    if (!std::exchange(failed_at_, now)) spdlog::error("cannot keep the {}: {}", contents_, failure);
    file_.text.reset();  // a write can fail after it has replaced the file
  }
  if (failure.empty() || !waiting_.empty()) write_if_due();
}

}  // namespace fabric::nmos_node
