"""CORE-34: after a rise of KAL, the audit adds bids at the new price to refunds at the old one, and reports a false violation of G2.

The script runs simulation seed 8458. It has no --control, because the seed determines the price change.
"""
import subprocess

from script_support import BINARY, exit_with_verdict

result = subprocess.run([BINARY, "simulate", "--seed", "8458"], capture_output=True, text=True, timeout=150)
violations = [line for line in result.stdout.splitlines() if "G2:" in line and "a theft may forfeit only" in line]
if result.returncode != 0 and not violations:
    raise RuntimeError(f"simulate exited with {result.returncode} without a violation of G2: {result.stdout[-2000:]} {result.stderr[-2000:]}")
exit_with_verdict(bool(violations), violations[0] if violations else "seed 8458 has no violation")
