# A corrupt frame size stopped a client

- **Found by:** a model that tested the design (`corrupt_frame_size_hang`).
- **Symptom:** without TLS, one flipped bit in a reply's `payload_size` stopped every transaction of the client.
- **Cause:** later frames became part of the claimed payload, and the bytes of each pong counted as progress.
- **Fix:** if a frame stays incomplete between two silence checks, the caller sends a ping with a random call id, which the pong
  repeats. It closes the connection if that pong lies within the frame. A slow link has no minimum rate to meet.
- **Test:** `IncompleteFrame.CorruptSizeClosesTheConnection`. `SlowReplyThatContainsPongsArrives` guards against false positives.
- **Cost:** a search of the incomplete frame every 300 ms. A 0.2.0 server does not repeat the id, so the check needs an upgraded
  one. It runs only while the connection is monitored.
