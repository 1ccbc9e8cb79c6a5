# A new controller that could not connect to the logs waited for 20 s

- **Found by:** a model that tested real processes.
- **Symptom:** One stateless machine could not open connections to the log nodes. When it became the controller, commits stopped for 20.5 s.
- **Cause:** Only the link check of recruits, which follows the fence, showed a controller that it was cut off. In its first recovery it therefore waited for the whole resignation timeout.
- **Fix:** During the fence the controller pings the logs that send heartbeats. If a coordinator reaches those that it cannot, it resigns after 1.3 s. A network that is slow everywhere fails both pings.
- **Test:** `GrayFailure.NewControllerThatCannotConnectToTheLogs`.
- **Cost:** A few pings every 200 ms of a fence.
