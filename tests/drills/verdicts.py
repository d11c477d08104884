"""The scripts that call a run passed must not do so for a broken set-up, or for takes that failed."""
import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["BUILD"])
LAB = BUILD / "fabric-lab"


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False)


class Verdicts(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_a_drill_that_must_fail_does_so_in_the_words_given_and_on_a_sound_plant(self) -> None:
        def passes(output: str, status: int) -> bool:
            drill = ["sh", "-c", f"echo '{output}'; exit {status}"]
            return run(ROOT / "tests/drills/must_fail.sh", "P3 muted|P6 lost", *drill).returncode == 0

        self.assertTrue(passes("a: FAILED\n  P6 lost_frames", 1))
        self.assertFalse(passes("a: FAILED\n  P1 lost_change", 1))
        self.assertFalse(passes("a: FAILED\n  P3 muted", 134))
        self.assertFalse(passes("a: FAILED\n  P3 muted\n  drill never_live", 1))
        self.assertFalse(passes("a: FAILED\n  P3 muted\n  drill crashed", 1))
        self.assertFalse(passes("fabric-lab: P6 lost is no drill", 1))

    def test_a_model_that_must_fail_breaks_the_assertion_given(self) -> None:
        def passes(step: str) -> bool:
            model = self.folder / "model.pml"
            model.write_text(f"byte cut[1]; byte i = 1; init {{ {step} }}")
            return run(ROOT / "models/check", "--fails", "cut", model).returncode == 0

        self.assertTrue(passes("assert(cut[0] == 1)"))
        self.assertFalse(passes("assert(i == 0)"))
        self.assertFalse(passes("cut[i] = 1"))

    def test_match_day_across_machines_fails_if_salvos_do(self) -> None:
        (self.folder / "addresses").write_text("127.0.0.1\n" * 19)
        made = run(ROOT / "bench/across.py", "--build", BUILD, "prepare", self.folder / "plant",
                   self.folder / "addresses", "--larkspurs", 0.25)
        self.assertEqual(made.returncode, 0, made.stderr)
        limits = (self.folder / "plant/drill.toml").read_text().partition("\n[")[2]

        def judged(delay: str) -> list[str]:
            """Under those limits, five salvos on a small plant, and the last may be asked for too late."""
            events = [f'{{ kind = "salvo", id = "s{at}", at_s = {at}, routes = 4 }}' for at in range(1, 6)]
            drill, report = self.folder / "drill.toml", self.folder / "report.json"
            drill.write_text(f'plant = "{ROOT}/drills/plants/small.toml"\nseconds = 7\njudge.big_salvo = 4\n'
                             f'event = [{", ".join(events)}, {delay}]\n[{limits}')
            run(LAB, "drill", drill, "--simulate", "--report", report)
            return [each["where"] for each in json.loads(report.read_text())["violations"]]

        self.assertEqual(judged(""), [])
        pause = '{ kind = "pause", target = "role:registry", at_s = 4.9, duration_s = 0.5 }'
        self.assertEqual(judged(pause), ["take_ms.salvo.p99"])

    def test_drawn_plants_fail_if_they_miss_their_limits(self) -> None:
        def status(limit: str) -> int:
            (self.folder / "drill.toml").write_text(f"drawn_scale = 0.005\nseconds = 1\n{limit}")
            options = ["--lab", LAB, "--drill", self.folder / "drill.toml", "--seeds", 1, "--simulate"]
            return run(ROOT / "bench/drawn.py", *options).returncode

        self.assertEqual(status(""), 0)
        self.assertEqual(status("at_most.frames.total = 1"), 1)

    def test_a_real_drill_that_fails_keeps_its_evidence(self) -> None:
        report = self.folder / "report.json"
        drill = ROOT / "tests/drills/real/limit.toml"
        done = run("env", f"TMPDIR={self.folder}", LAB, "drill", drill, "--report", report)
        self.assertEqual(done.returncode, 1, done.stderr)
        kept = Path(json.loads(report.read_text())["kept"])
        self.assertIn(str(kept), done.stdout)
        for name in ("report.json", "requests.jsonl", "outputs.jsonl", "host.json", "logs/reg1.log"):
            self.assertGreater((kept / name).stat().st_size, 0, name)
        self.assertTrue(any((kept / "data/reg1").iterdir()))


if __name__ == "__main__":
    unittest.main()
