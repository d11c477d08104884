// Preloaded into a plant's processes, so that a test can play a time daemon and leave the machine alone.
#include <sys/timex.h>

#include <cstdlib>
#include <fstream>

// The file holds `maxerror` and the TAI offset. Without it the clock is not synchronised.
extern "C" int adjtimex(timex* status) noexcept {
  if (std::ifstream(std::getenv("FABRIC_MOCK_KERNEL")) >> status->maxerror >> status->tai) return TIME_OK;
  status->status = STA_UNSYNC;
  return TIME_ERROR;
}
