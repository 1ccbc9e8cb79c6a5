# An extensible encoding

## Problem

Format 1 wrote a struct's fields by position. One appended field broke decoding in both directions, and two swapped fields of
one type decoded wrongly. So every change of a message needed a full restart, and every change of a record a migration.

## Options

| Option | Outcome |
|---|---|
| Generated code (protobuf, FlatBuffers) | Not built. Every struct would exist twice, or lose its methods and designated initializers. |
| A length in front of each positional struct | Not built. It allows appending, but a swap still decodes wrongly. |
| Field numbers in a macro, with protozero's `pbf_writer` and `pbf_reader` | Built first (bd6a05c). |
| The same bytes, with our own field loops over protozero's varint and skip functions | Chosen. |

The machine has no performance counters, so instructions were counted with `valgrind --tool=cachegrind`. The loop encodes and
decodes the request and reply of one read and of one commit, with a 24-byte key and a 200-byte value.

| Encoding | Instructions per iteration | `cirruskv-sim --scenario calibration --seed 1` |
|---|---|---|
| Positional (690f78b) | 2,940 | 44.4 billion |
| `pbf_writer` and `pbf_reader` | 5,610 | 50.0 billion |
| Own loops | 2,870 | Not measured |

The guess was that the library would add about 500 instructions to a transaction. It added five times as many: the writer appends
byte by byte and moves each submessage once its length is known, and the reader validates each key before the caller dispatches on
it. Real processes could not resolve that. With both clusters running `tenant-mix` at 20,000 transactions/s side by side, at a load
average of 97 to 115, server CPU per transaction was 30.7, 34.4 and 33.4 us before and 31.0, 35.0 and 24.5 us after; client CPU
was 15.1, 14.9 and 14.5 us before and 15.8, 14.8 and 15.2 us after.

The chosen encoder computes the size first and then writes through a pointer. The decoder compares the next byte with each declared
key in turn, so ordered input takes one pass.

## Decisions

- **Scalars are always written.** Omitting defaults would change the meaning of stored data whenever an initializer changes.
- **Unknown fields are retained, not refused.** An older controller that refused a register with unknown fields would be an outage
  in each upgrade. Comparisons ignore them. The team planner compared teams by their encodings, which would differ in every round
  once a member's `NodeInfo` had passed through a later node; it now uses `operator==`.
- **An unknown variant alternative fails the decoding,** because skipping a metadata change would make nodes disagree.
- **Format 1 is converted on reading.** Rewriting logs would need free space and a protocol for crashes. Engines also travel between
  nodes as checkpoints, so their private values must show their own format, whatever the manifest says.
- **Golden samples derive values from field names,** which exposes exchanged numbers. Two bools have equal samples half of the time.
