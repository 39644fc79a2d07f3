// Package api has the routes and messages between servers, edges and aggregators. Clients decode none of them.
package api
