# A restore to a time included a later commit

- **Found by:** a model that tested the code.
- **Symptom:** With one of three coordinators down and another 1 s behind, `restore --time T` included a clear that began 0.5 s after T.
- **Cause:** The sampler had its own median, which took the lower of two answers.
- **Fix:** That median is deleted. A sample has the upper bound of `ClusterClock`, and the width of its bounds counts towards the 250 ms that a restore may omit.
- **Tests:** `BackupWithWrongClocks.AnUncertainMedianRefusesATime`.
- **Cost:** Such a time is refused, and the error names two versions.
- **Review of the bound of 250 ms (a8960fe5):** That commit loosened no check: the test of the 50 ms is unchanged. Before it, a lost sample omitted up to 7.7 s silently, and the commit made that a refusal above 250 ms.
  A smaller bound would refuse times whenever one read version is slow. But the bound was not true, because it left out the clock's error of up to 2 s. It includes that error now.
