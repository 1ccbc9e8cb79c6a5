// Tests npm's foundationdb against the cluster in $FDB_CLUSTER_FILE.

const assert = require('node:assert/strict')
const test = require('node:test')
const fdb = require('foundationdb')

fdb.setAPIVersion(720)
const database = fdb.open().withKeyEncoding(fdb.encoders.tuple).withValueEncoding(fdb.encoders.json)

test('concurrent increments are serialized', async () => {
  const incrementCount = 200
  const incrementCounter = async (tr) => tr.set(['counter'], ((await tr.get(['counter'])) ?? 0) + 1)
  await Promise.all(Array.from({ length: incrementCount }, () => database.doTn(incrementCounter)))
  assert.equal(await database.get(['counter']), incrementCount)
})

test('a range read in several batches returns every row in order', async () => {
  const values = Array.from({ length: 5000 }, (_, index) => index)
  await database.doTn(async (tr) => values.forEach((value) => tr.set(['row', value], value)))
  const rows = await database.doTn(async (tr) => {
    const collected = []
    for await (const [, value] of tr.getRange(['row'])) collected.push(value)
    return collected
  })
  assert.deepEqual(rows, values)
})

test('a watch fires after a change', async () => {
  const watch = await database.setAndWatch(['watched'], 'old')
  await database.set(['watched'], 'new')
  assert.equal(await watch.promise, true)
})

test('an oversized value is refused', async () => {
  await assert.rejects(database.set(['large'], 'v'.repeat(100_001)), { code: 2103 })
})
