// Package process runs child processes that end with their parent.
package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// Process is a child process.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error
}

// StartProcess starts command and appends its output to the file at logPath.
func StartProcess(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &Process{command: command, exited: make(chan struct{})}
	go func() {
		if err := command.Wait(); err != nil {
			process.err = fmt.Errorf("%w; see %s", err, logPath)
		}
		close(process.exited)
	}()
	return process, nil
}

// GetID returns the process id.
func (p *Process) GetID() int {
	return p.command.Process.Pid
}

// SendSignal has no effect after the process has exited.
func (p *Process) SendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal)
}

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// WaitForExit returns nil if the process exits with status 0. After timeout, it kills the process.
func (p *Process) WaitForExit(timeout time.Duration) error {
	select {
	case <-p.exited:
		return p.err
	case <-time.After(timeout):
		p.SendSignal(syscall.SIGKILL)
		<-p.exited
		return fmt.Errorf("no exit within %s: %w", timeout, p.err)
	}
}

// PauseAllThreads sends SIGSTOP and waits until no thread is running or in a system call.
func (p *Process) PauseAllThreads(timeout time.Duration) error {
	p.SendSignal(syscall.SIGSTOP)
	for deadline := time.Now().Add(timeout); p.hasRunningThread(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d has not stopped within %s", p.GetID(), timeout)
		}
	}
	return nil
}

func (p *Process) hasRunningThread() bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.GetID()))
	for _, path := range paths {
		if status, err := os.ReadFile(path); err == nil && !bytes.Contains(status, []byte("State:\tT")) {
			return true
		}
	}
	return false
}
