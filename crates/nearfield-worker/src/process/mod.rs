//! Functions that run in child processes.

mod arena;
mod available_memory;
mod batch;
mod calls;
mod child;
mod diagnostics;
mod dispatcher;
mod edited_originals;
mod environment;
mod gpus;
mod groups;
mod health;
mod helper;
mod home;
mod idle_workers;
mod in_flight;
pub(crate) mod launch;
mod output_pipe;
mod output_reader;
mod pool;
mod pool_usage;
mod priority;
mod process_table;
mod program;
mod protocol;
pub(crate) mod reaper;
mod reply;
mod request;
mod request_writer;
mod rerun_pool;
mod resource_monitor;
mod resource_sampler;
mod resource_tracker;
mod sandbox_probe;
mod seccomp;
mod secrets;
mod sentinel;
mod shared_memory;
mod successor;
mod tree_memory;
mod watchdog;
mod worker;
mod worker_state;

use bytes::Bytes;
pub(crate) use idle_workers::IdleWorkers;
use nearfield_transport::offload_if_large;
pub(crate) use pool::WorkerPool;
pub(crate) use program::Program;
pub(crate) use rerun_pool::RerunPool;
pub(crate) use resource_monitor::ResourceMonitor;
pub(crate) use secrets::{SecretsStatus, maintain_secrets};

async fn convert_params_to_json(params: Bytes) -> Result<String, String> {
    let json = offload_if_large(params.len(), move || {
        nearfield_wire::canonical::to_json(&params)
    });
    (json.await).map_err(|error| format!("the parameters are not canonical: {error}"))
}
