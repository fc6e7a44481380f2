//! Measures one peer system and prints one JSON object. `benches/compare` runs it.

mod biscuit;
mod check_rate;
mod etcd;
mod jetstream;
mod matrix;
mod write_load;

use clap::Parser;

/// The length of every message body and stored value.
const BODY_LENGTH: usize = 256;

#[derive(Parser)]
enum Command {
    /// Check Matrix events with ruma.
    Ruma { seconds: f64 },
    /// Authorize signed events with Biscuit tokens whose verification is cached.
    BiscuitCached { seconds: f64 },
    /// Write to a running etcd cluster.
    Etcd(write_load::Options),
    /// Write to a running NATS JetStream cluster.
    Jetstream {
        #[command(flatten)]
        options: write_load::Options,
        #[command(flatten)]
        batching: jetstream::Batching,
    },
}

fn main() -> anyhow::Result<()> {
    let report = match Command::parse() {
        Command::Ruma { seconds } => matrix::measure_check(seconds)?,
        Command::BiscuitCached { seconds } => biscuit::measure_check(seconds)?,
        Command::Etcd(options) => write_load::measure_writes::<etcd::Connection>(options, ())?,
        Command::Jetstream { options, batching } => {
            write_load::measure_writes::<jetstream::Connection>(options, batching)?
        }
    };
    println!("{report}");
    Ok(())
}

fn generate_body() -> String {
    hex::encode(rand::random::<[u8; BODY_LENGTH / 2]>())
}
