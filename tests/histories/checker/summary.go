package checker

import (
	"fmt"

	"cirruskv/histories/history"
)

// WorkloadCounts counts the operations of one workload.
type WorkloadCounts struct {
	Reads         int `json:"reads"`
	Writes        int `json:"writes"`
	Aborted       int `json:"aborted"`
	UnknownWrites int `json:"unknown_writes"`
	FinalReads    int `json:"final_reads"`
}

// Summary describes how much a history covers.
type Summary struct {
	OperationCount          int                                  `json:"operations"`
	Workloads               map[history.Workload]*WorkloadCounts `json:"workloads"`
	ErrorCounts             map[int]int                          `json:"errors"`
	LongestCommitGapSeconds float64                              `json:"longest_commit_gap_seconds"`
}

// SummarizeHistory counts operations by workload and outcome.
func SummarizeHistory(operations []*history.Operation) Summary {
	summary := Summary{len(operations), map[history.Workload]*WorkloadCounts{}, map[int]int{}, 0}
	for _, workload := range history.Workloads {
		summary.Workloads[workload] = &WorkloadCounts{}
	}
	var lastCommitTime int64
	for _, operation := range sortByCompletion(operations) {
		if operation.ErrorCode != 0 {
			summary.ErrorCounts[operation.ErrorCode]++
		}
		switch counts := summary.Workloads[operation.Workload]; {
		case operation.Outcome == history.Unknown && operation.HasWrites():
			counts.UnknownWrites++
		case operation.Outcome != history.Committed:
			counts.Aborted++
		case operation.IsFinal:
			counts.FinalReads++
		case !operation.HasWrites():
			counts.Reads++
		default:
			counts.Writes++
			gapSeconds := float64(operation.CompletionTime-lastCommitTime) / 1e9
			if lastCommitTime != 0 && gapSeconds > summary.LongestCommitGapSeconds {
				summary.LongestCommitGapSeconds = gapSeconds
			}
			lastCommitTime = operation.CompletionTime
		}
	}
	return summary
}

// CheckProgress requires minimumCount successful reads and writes, and a final read, in each workload.
func (s Summary) CheckProgress(minimumCount int) []Violation {
	var violations []Violation
	for _, workload := range history.Workloads {
		if counts := s.Workloads[workload]; counts.Reads < minimumCount || counts.Writes < minimumCount || counts.FinalReads == 0 {
			violations = append(violations, Violation{Name: "too-few-operations", Detail: fmt.Sprintf(
				"workload %s has %+v, expected %d reads, %d writes and a final read", workload, *counts, minimumCount, minimumCount)})
		}
	}
	return violations
}
