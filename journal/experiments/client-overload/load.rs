//! Offers posts through the Rust SDK with its defaults. run.py describes the arguments.
//! Copy it to `crates/realmlog-client/examples/` to build it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use realmlog_client::{ClientError, Contexts};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let rates: Vec<u64> = serde_json::from_str(&std::env::args().nth(1).unwrap())?;
    let client = Contexts::load_default()?.get("alice@alpha")?.create_client()?;
    let realm = client.create_realm("load", client.credential().organization_id()).await?;
    let results = Arc::new(Mutex::new((Vec::new(), BTreeMap::<String, u64>::new())));
    let (start, task_results) = (Instant::now(), results.clone());
    let post_message = move |due: f64| {
        let (client, results) = (client.clone(), task_results.clone());
        async move {
            let result = client.post_message(realm, realm.get_root_circle(), &[0; 256][..]).await;
            let (samples, failures) = &mut *results.lock().unwrap();
            let code = match result {
                Ok(_) => return samples.push((due as f32, start.elapsed().as_secs_f32())),
                Err(ClientError::Unknown { .. }) => "unknown_outcome",
                Err(error) => error.code().as_str(),
            };
            *failures.entry(format!("{} {code}", due as u64)).or_default() += 1;
        }
    };
    let (mut tasks, seconds) = (JoinSet::new(), rates.len() as u64);
    for _ in 0..if rates[0] == 0 { 4_000 } else { 0 } {
        let post_message = post_message.clone();
        tasks.spawn(async move {
            while start.elapsed().as_secs() < seconds {
                post_message(start.elapsed().as_secs_f64()).await;
            }
        });
    }
    for tick in 0..100 * seconds {
        sleep_until(start + Duration::from_millis(10 * tick)).await;
        while tasks.try_join_next().is_some() {}
        for _ in 0..rates[tick as usize / 100] / 100 {
            tasks.spawn(post_message(tick as f64 / 100.0));
        }
    }
    while tasks.join_next().await.is_some() {}
    println!("done");
    std::io::stdin().read_line(&mut String::new())?;
    let (samples, failures) = &*results.lock().unwrap();
    println!("{}", serde_json::json!({ "samples": samples, "failures": failures }));
    Ok(())
}
