package protocol

import "fmt"

// SignedRulesVersionMin is the oldest rules version under which this software signs. It only replays the older ones.
const SignedRulesVersionMin = 4

// UpgradeRelease is the last release that signs under the rules before SignedRulesVersionMin.
const UpgradeRelease = "5461ec3"

// CheckSignedRules returns an error that names the upgrade step unless this software signs under rulesVersion.
func CheckSignedRules(rulesVersion uint64) error {
	if rulesVersion >= SignedRulesVersionMin {
		return nil
	}
	return fmt.Errorf("this release only replays rules version %d; run release %s until a vote has activated version %d",
		rulesVersion, UpgradeRelease, SignedRulesVersionMin)
}

// CheckLaunchRules returns an error unless a new network may start under rulesVersion.
func CheckLaunchRules(rulesVersion uint64) error {
	if rulesVersion < SignedRulesVersionMin || rulesVersion > SupportedRulesVersion {
		return fmt.Errorf("rules_version is %d, but a new network needs a version from %d to %d", rulesVersion, SignedRulesVersionMin, SupportedRulesVersion)
	}
	return nil
}
