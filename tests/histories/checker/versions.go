package checker

import (
	"sort"

	"cirruskv/histories/history"
)

func sortByCompletion(operations []*history.Operation) []*history.Operation {
	sorted := append([]*history.Operation(nil), operations...)
	sort.SliceStable(sorted, func(left, right int) bool {
		return getLatestEffectTime(sorted[left]) < getLatestEffectTime(sorted[right])
	})
	return sorted
}

// checkVersions compares each operation's versions with the highest commit version that any client,
// in any tenant, had received before the operation's invocation.
func (a *analysis) checkVersions() {
	pending := sortByCompletion(a.operations)
	newest := &history.Operation{}
	for _, operation := range a.operations {
		for ; len(pending) > 0 && getLatestEffectTime(pending[0]) < operation.InvocationTime; pending = pending[1:] {
			if pending[0].CommitVersion > newest.CommitVersion {
				newest = pending[0]
			}
		}
		if operation.ReadVersion != 0 && !operation.IsHistorical && operation.ReadVersion < newest.CommitVersion {
			a.addViolation("stale-read-version", "read_version is below an acknowledged commit_version", operation, newest)
		}
		if version := operation.CommitVersion; version != 0 &&
			(version <= newest.CommitVersion || version <= operation.ReadVersion) {
			a.addViolation("commit-version-order",
				"commit_version does not exceed read_version and every acknowledged commit_version", operation, newest)
		}
	}
}
