//! Messages between neighbours on the Link channel.
