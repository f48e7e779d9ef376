//! The `nearfield` command line. Each subcommand lives in the crate that implements it.

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {}

fn main() {
    Arguments::parse();
}
