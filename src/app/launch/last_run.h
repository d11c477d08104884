// A note of the edition that a process runs. A clean stop puts it aside, until the host reboots. After a
// crash, a power cut or a reboot nobody chose to start the process, so what its file says by then must not
// count.
#pragma once

#include "app/launch/process.h"

namespace fabric::launch {

// What to run in place of the file. Null after a clean stop in this boot, or if the file has not been edited.
std::shared_ptr<Plant> edition_before_crash(const ProcessOptions& options);

void note_run(const ProcessOptions& options, const Plant& plant);

// Once the process has given up its name. It leaves the note to a successor.
void note_clean_stop(const ProcessOptions& options);

// While it still holds its name, or a replica that starts just then would take it to have crashed.
void note_replica_stop(const ProcessOptions& options);

// The same for `up`, whose edition is the folder's. It notes the file's path, since only an operator starts
// it with another.
class UpNote {
 public:
  explicit UpNote(PlantOptions options);

  // As above, and it warns of edits that it ignores. With `ask`, running processes are asked too.
  std::shared_ptr<Plant> edition_before_crash(bool ask);

  // These are for the `up` that holds the folder.
  void write() const;
  void on_failed_start() const;  // a file that cannot start may be mended, but ignored edits stay ignored
  void on_clean_stop() const;

 private:
  bool is_written() const;

  PlantOptions options_;
  std::filesystem::path path_;
  std::string text_;
  bool ignores_edits_ = false;
};

}  // namespace fabric::launch
