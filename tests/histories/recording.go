package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"cirruskv/histories/client"
	"cirruskv/histories/history"
	"cirruskv/histories/process"
)

// The tasks of a client process, besides running the workers with a given process index.
const (
	setupTask = "setup"
	finalTask = "final"
)

// recording is a set of client processes. Each has its own instance of the client library.
type recording struct {
	options   options
	processes []*process.Process
	inputs    []io.Closer
}

// startRecording creates the tenants and starts the workers.
func startRecording(options options) (*recording, error) {
	r := &recording{options: options}
	if err := r.runTask(setupTask); err != nil {
		return nil, err
	}
	for index := 0; index < options.client.ProcessCount; index++ {
		child, input, err := r.startTask(strconv.Itoa(index))
		if err != nil {
			return nil, err
		}
		r.processes, r.inputs = append(r.processes, child), append(r.inputs, input)
	}
	return r, nil
}

// killWorkers abandons the operations in flight, which are then missing from the history.
func (r *recording) killWorkers() {
	for _, child := range r.processes {
		_ = child.WaitForExit(0)
	}
}

// finishRecording waits for the operations in flight, and then records a read of all data.
func (r *recording) finishRecording() error {
	for _, input := range r.inputs {
		input.Close()
	}
	for index, child := range r.processes {
		if err := child.WaitForExit(r.options.recoveryTimeout); err != nil {
			r.killWorkers()
			return fmt.Errorf("client process %d: %w", index, err)
		}
	}
	return r.runTask(finalTask)
}

func (r *recording) runTask(task string) error {
	child, _, err := r.startTask(task)
	if err == nil {
		err = child.WaitForExit(r.options.recoveryTimeout)
	}
	if err != nil {
		return fmt.Errorf("client task %q: %w", task, err)
	}
	return nil
}

func (r *recording) startTask(task string) (*process.Process, io.Closer, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	encodedOptions, err := json.Marshal(r.options.client)
	if err != nil {
		return nil, nil, err
	}
	directory := r.options.outputDirectory
	command := exec.Command(executable, "client", task, history.GetPath(directory, task), string(encodedOptions))
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	input, err := command.StdinPipe()
	if err != nil {
		return nil, nil, err
	}
	child, err := process.StartProcess(command, filepath.Join(directory, "client-"+task+".log"))
	return child, input, err
}

// runClientProcess is the child side of startTask. Workers stop at the end of standard input.
func runClientProcess(task, historyPath, encodedOptions string) error {
	var options client.Options
	if err := json.Unmarshal([]byte(encodedOptions), &options); err != nil {
		return err
	}
	output, err := os.Create(historyPath)
	if err != nil {
		return err
	}
	recorder, err := client.OpenRecorder(options, output)
	if err != nil {
		return err
	}
	switch task {
	case setupTask:
		err = recorder.CreateTenants()
	case finalTask:
		recorder.ReadFinalState()
	default:
		err = runWorkersUntilEndOfInput(recorder, task)
	}
	if err != nil {
		return err
	}
	return output.Close()
}

func runWorkersUntilEndOfInput(recorder *client.Recorder, task string) error {
	processIndex, err := strconv.Atoi(task)
	if err != nil {
		return err
	}
	stop := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		close(stop)
	}()
	recorder.RunWorkers(processIndex, stop)
	return nil
}

// recordExistingCluster records while another program injects the faults.
func recordExistingCluster(options options) error {
	r, err := startRecording(options)
	if err != nil {
		return err
	}
	fmt.Printf("Recording for %s in %s\n", options.duration, options.outputDirectory)
	time.Sleep(options.duration)
	return r.finishRecording()
}
