import com.apple.foundationdb.Database;
import com.apple.foundationdb.FDB;
import com.apple.foundationdb.FDBException;
import com.apple.foundationdb.KeyValue;
import com.apple.foundationdb.MutationType;
import com.apple.foundationdb.Tenant;
import com.apple.foundationdb.TenantManagement;
import com.apple.foundationdb.Transaction;
import com.apple.foundationdb.subspace.Subspace;
import com.apple.foundationdb.tuple.Tuple;
import com.apple.foundationdb.tuple.Versionstamp;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Tests the official Java binding against the cluster in $FDB_CLUSTER_FILE. Needs -ea. */
public final class BindingTest {
  private static final byte[] KEY = Tuple.from("key").pack();

  public static void main(String[] arguments) {
    try (Database database = FDB.selectAPIVersion(730).open()) {
      byte[] name = ("java-" + UUID.randomUUID()).getBytes();
      TenantManagement.createTenant(database, name).join();
      try (Tenant tenant = database.openTenant(name)) {
        checkConcurrentIncrements(tenant);
        checkWatchAndVersionstamp(tenant);
        checkOversizedKey(tenant);
      }
    }
    System.out.println("all checks passed");
  }

  private static void checkConcurrentIncrements(Tenant tenant) {
    final int incrementCount = 200;
    CompletableFuture.allOf(
            IntStream.range(0, incrementCount)
                .mapToObj(index -> tenant.runAsync(BindingTest::incrementCounter))
                .toArray(CompletableFuture[]::new))
        .join();
    long count = Tuple.fromBytes(tenant.read(tr -> tr.get(KEY).join())).getLong(0);
    assert count == incrementCount : "the counter is " + count;
  }

  private static CompletableFuture<Void> incrementCounter(Transaction tr) {
    return tr.get(KEY)
        .thenAccept(
            value -> {
              long count = value == null ? 0 : Tuple.fromBytes(value).getLong(0);
              tr.set(KEY, Tuple.from(count + 1).pack());
            });
  }

  private static void checkWatchAndVersionstamp(Tenant tenant) {
    Subspace log = new Subspace(Tuple.from("log"));
    CompletableFuture<Void> watch = tenant.run(tr -> tr.watch(KEY));
    CompletableFuture<byte[]> stamp =
        tenant.run(
            tr -> {
              byte[] key = log.packWithVersionstamp(Tuple.from(Versionstamp.incomplete()));
              tr.mutate(MutationType.SET_VERSIONSTAMPED_KEY, key, new byte[0]);
              tr.clear(KEY);
              return tr.getVersionstamp();
            });
    watch.join();
    List<KeyValue> rows = tenant.read(tr -> tr.getRange(log.range()).asList().join());
    assert rows.size() == 1 : "the log has " + rows.size() + " rows";
    byte[] stored = log.unpack(rows.get(0).getKey()).getVersionstamp(0).getTransactionVersion();
    assert Arrays.equals(stored, stamp.join()) : "the key has another versionstamp";
  }

  private static void checkOversizedKey(Tenant tenant) {
    final int keyTooLarge = 2102;
    try (Transaction tr = tenant.createTransaction()) {
      tr.set(new byte[10_001], new byte[0]);
      tr.commit().join();
      assert false : "an oversized key was committed";
    } catch (CompletionException exception) {
      assert ((FDBException) exception.getCause()).getCode() == keyTooLarge : exception;
    }
  }
}
