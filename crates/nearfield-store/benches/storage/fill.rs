//! Fills the stores of a stopped cluster, which through requests would take hours.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use nearfield_wire::canonical::to_json;
use serde_json::json;

use crate::loading::import_results;
use crate::workload::{Request, open_store};

#[derive(clap::Args)]
pub struct Arguments {
    /// The results that each store gains
    #[arg(long)]
    results: u64,
    /// The stand-in's version and digest, as `nearfield function list` shows them: `1#DIGEST`
    #[arg(long)]
    function_version: String,
    /// The random results that are printed, as JSON Lines
    #[arg(long, default_value_t = 10_000)]
    samples: usize,
    /// The stores of all compute nodes. There must be at most three, since each gets every shard
    #[arg(required = true, num_args = 1..=3)]
    stores: Vec<PathBuf>,
}

impl Arguments {
    pub fn run(&self) -> Result<()> {
        let open_existing_store = |directory: &PathBuf| {
            ensure!(
                directory.is_dir(),
                "{} is not a directory",
                directory.display()
            );
            open_store(directory)
        };
        let mut stores =
            (self.stores.iter().map(open_existing_store)).collect::<Result<Vec<_>>>()?;
        import_results(&mut stores, self.results, &self.function_version)?;
        let result_count = self.results as usize;
        for index in rand::seq::index::sample(
            &mut rand::rng(),
            result_count,
            self.samples.min(result_count),
        ) {
            let request = Request::with_version(index as u64 + 1, &self.function_version);
            let identity = request.result.get_identity();
            let sample = json!({
                "params": to_json(identity.params)?,
                "params_sha256": hex::encode(identity.compute_params_sha256()),
                "content": str::from_utf8(&request.content)?,
            });
            println!("{sample}");
        }
        Ok(())
    }
}
