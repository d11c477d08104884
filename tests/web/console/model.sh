#!/usr/bin/env bash
# Runs one of console/tests, which need no browser and no plant. Usage: model.sh FILE
set -euo pipefail
esbuild "$1" --bundle --platform=node --log-level=warning | node -
