"""Runs the commands of docs/remote-match.md on small pictures, and checks what a reader sees and hears."""
import mmap
import os
import re
import shlex
import subprocess
import tempfile
import unittest
from itertools import pairwise
from pathlib import Path

from running_plant import FABRIC, ROOT, wait_until
from stall_watch import watching_for_stalls
from tones import last_tones

# For how many lines a stall can cost frames, where they pass further buffers. Others lose theirs at once.
LASTING = {"mon8": 3, "booth": 3, "world": 3}


class RemoteMatch(unittest.TestCase):
    def test_a_link_is_cut_and_a_panel_switches_with_no_frame_lost(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "examples").symlink_to(ROOT / "examples")
        page = (ROOT / "docs/remote-match.md").read_text()
        start, cut, switch, record = re.findall(r"```sh\n(.*?)```", page, re.S)
        environment = {**os.environ, "PATH": f"{Path(FABRIC).parent}:{os.environ['PATH']}"}
        environment["FABRIC_DIR"] = "run/match"  # as the page exports it, for each step has its own shell
        score = folder / "score"
        show = self.enterContext(subprocess.Popen(shlex.split(f"{start} --small --margin 1s"), cwd=folder,
                                                  env=environment, stdout=self.enterContext(score.open("w"))))
        self.addCleanup(show.terminate)
        self.addCleanup(lambda: print(score.read_text()))
        stalled = mmap.mmap(-1, 1000)  # for each line of the score, whether the host stalled just before it

        def note_stall() -> None:
            stalled[score.read_text().count("frames lost")] = True

        self.enterContext(watching_for_stalls(show.pid, note_stall))

        def follow(commands: str, sight: str) -> None:
            subprocess.run(["bash", "-ec", commands], cwd=folder, env=environment, check=True, timeout=120)
            seen = len(score.read_text())
            wait_until(lambda: re.search(sight, score.read_text()[seen:]), f"it shows {sight}")

        follow("", r"red +[1-9]\d blue +[1-9]\d .* cam1 cam1 english")
        follow(cut, r"red +0 blue +[1-9]\d")
        up_to_tally, rest = switch.split("lamp\n")
        follow(up_to_tally, r"cam3 cam3 english.* monitor cam3 red")
        follow(rest, r"graphics cam3 spanish.* monitor graphics dark")
        recorded_from = score.read_text().count("frames lost")
        follow(record, r"frames lost \d")
        lines = re.findall(r"frames lost (.*)\n", score.read_text())
        print("The host stalled before these lines:", [line for line in range(len(lines)) if stalled[line]])
        for line, (before, after) in enumerate(pairwise(["0", *lines])):
            for loser in set(after.split()[1:]) - set(before.split()):
                since = max(line - LASTING.get(loser.split(":")[0], 1), 0)
                self.assertTrue(any(stalled[since:line + 2]), f"line {line} has {loser}, with no stall")
        if len(set(lines[max(recorded_from - LASTING["world"], 0):])) == 1:  # the recording lost nothing
            self.assertEqual(last_tones(folder / "run/match/world.ts", [2] * 8),
                             [*range(130, 1500, 100), 4000, 4100])
        if set(lines) != {"0"}:
            self.skipTest("frames were lost as the host stalled, so this run shows nothing either way")


if __name__ == "__main__":
    unittest.main()
