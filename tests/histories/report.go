package main

import (
	"encoding/json"
	"fmt"

	"cirruskv/histories/checker"
	"cirruskv/histories/history"
)

const (
	examplesPerViolation    = 2
	maxPrintedOperationSize = 1500
)

// checkDirectory prints examples of each kind of violation, then one line of JSON with the totals.
func checkDirectory(options options) error {
	operations, err := history.ReadDirectory(options.outputDirectory)
	if err != nil {
		return err
	}
	summary := checker.SummarizeHistory(operations)
	violations := append(checker.CheckHistory(operations), summary.CheckProgress(options.minimumOperations)...)
	violationCounts := map[string]int{}
	for _, violation := range violations {
		if violationCounts[violation.Name]++; violationCounts[violation.Name] <= examplesPerViolation {
			printViolation(violation)
		}
	}
	line, err := json.Marshal(struct {
		checker.Summary
		ViolationCounts map[string]int `json:"violations"`
	}{summary, violationCounts})
	if err != nil {
		return err
	}
	fmt.Println(string(line))
	if len(violations) > 0 {
		return fmt.Errorf("%d violations in the history in %s", len(violations), options.outputDirectory)
	}
	return nil
}

func printViolation(violation checker.Violation) {
	fmt.Printf("VIOLATION %s: %s\n", violation.Name, violation.Detail)
	for _, operation := range violation.Operations {
		if operation != nil {
			fmt.Printf("  %.*s\n", maxPrintedOperationSize, operation)
		}
	}
}
