// For the test of a bug that is still open.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <optional>
#include <string>

namespace fabric::test {

// Put one at the top of the test. The test then passes only if it fails, and its first failure holds
// `expected`. A broken set-up fails earlier or in other words, and so cannot pass for the bug.
class KnownIssue {
 public:
  explicit KnownIssue(std::string expected) : expected_(std::move(expected)) {}

  ~KnownIssue() {
    catcher_.reset();
    for (int i = 0; i < results_.size(); ++i) {
      const testing::TestPartResult& result = results_.GetTestPartResult(i);
      if (!result.failed()) continue;
      EXPECT_THAT(result.message(), testing::HasSubstr(expected_)) << "at line " << result.line_number();
      return;
    }
    ADD_FAILURE() << "This known issue no longer shows. Make it an ordinary test, and take it off the list.";
  }

 private:
  std::string expected_;
  testing::TestPartResultArray results_;
  std::optional<testing::ScopedFakeTestPartResultReporter> catcher_{std::in_place, &results_};
};

}  // namespace fabric::test
