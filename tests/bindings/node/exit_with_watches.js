// Exits with more pending futures than the binding's callback queue holds, which must not deadlock.

const fdb = require('foundationdb')

fdb.setAPIVersion(720)
const database = fdb.open()
const watches = Array.from({ length: 100 }, (_, index) => database.getAndWatch(Buffer.of(index)))
Promise.all(watches).then(() => {
  console.log('exiting')
  process.exit(0)
})
