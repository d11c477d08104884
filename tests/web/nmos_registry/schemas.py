"""Checks documents against AMWA's schemas, which are not part of this project but may lie beside it."""
import json
import sys
import unittest
from pathlib import Path
from typing import Any

import jsonschema

SCHEMAS = Path(__file__).resolve().parents[4] / "shared/data/nmos"
SKIPPED = 77  # as CTest is told
unchecked: set[str] = set()


def check_schema(name: str, document: Any) -> None:
    if not SCHEMAS.exists():
        unchecked.add(name)
        return
    paths = list(SCHEMAS.glob(f"*/APIs/schemas/{name}.json"))
    assert paths, f"{SCHEMAS} has no schema named {name}"
    for path in paths:
        schema = json.loads(path.read_text())
        resolver = jsonschema.RefResolver(path.as_uri(), schema)
        jsonschema.Draft4Validator(schema, resolver=resolver).validate(document)


def run_tests() -> None:
    """Without the schemas every other check is still made and can fail, but the tests end as skipped."""
    if not unittest.main(exit=False).result.wasSuccessful():
        sys.exit(1)
    if unchecked:
        print(f"{SCHEMAS} is missing, so these were not checked: {', '.join(sorted(unchecked))}")
        sys.exit(SKIPPED)
