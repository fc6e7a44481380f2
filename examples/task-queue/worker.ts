import { connect } from "realmlog";

const tasks = await connect().openCircle(process.argv[2]);
const claims = tasks.claimRecords((task) => task.text.startsWith("todo "), { holdMs: 5000 });
for await (const task of claims) {
  const result = task.text.slice("todo ".length).toUpperCase();
  if (await tasks.updateRecord(task, `done ${result}`)) console.log(task.key);
}
