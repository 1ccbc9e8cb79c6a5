// Exits while the network thread waits for room in the binding's callback queue of 16 results.

const fdb = require('foundationdb')

fdb.setAPIVersion(720)
const database = fdb.open()
database.get('first').then(() => {
  const transaction = database.rawCreateTransaction()
  for (let index = 0; index < 100; index++) transaction.get(`key${index}`)
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000)
  console.log('exiting')
  process.exit(0)
})
